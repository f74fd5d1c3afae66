"""What an operator should know about one machine's file."""

import shlex
from collections.abc import Iterator, Sequence
from pathlib import Path

from keelhaul.config.schema import Config
from keelhaul.runtime.cluster_settings import ClusterSettings
from keelhaul.settings.changes import differences
from keelhaul.settings.schema import Entries, Settings
from keelhaul.settings.secrets import declared, models_lacking_secrets
from keelhaul.telemetry.alerts import Alert

# Files are copied to one machine after another, so they may differ for this long.
MAY_DIFFER_S = 10.0


class FileAlerts:
    def __init__(self, machine: str, path: Path) -> None:
        # The file's entries, while they are the cluster's.
        self.matching: Entries | None = None
        self._machine = machine
        self._apply = f"`keelhaul apply --config {shlex.quote(str(path))}"
        self._compared: tuple[Config | None, Settings | None] = None, None
        self._sections: list[str] = []
        self._matched_at: float | None = None

    def compare(self, now: float, file: Config, settings: Settings) -> None:
        if file is not self._compared[0] or settings is not self._compared[1]:
            self._compared, entries = (file, settings), declared(file, settings.salt)
            self._sections = differences(entries, settings.entries)
            self.matching = None if self._sections else entries
        if self._matched_at is None or not self._sections:
            self._matched_at = now

    def alerts(
        self, now: float, cluster: ClusterSettings, left_out: Sequence[str], file_error: str | None
    ) -> Iterator[Alert]:
        """With a `file_error`, the last file that could be loaded is the one compared."""
        name, settings = self._machine, cluster.committed
        if settings is None or self._matched_at is None:
            return
        for each in left_out if self._sections else ():
            asked = each.replace("`keelhaul apply", self._apply)
            message = f"The file of {name} asked for {asked}, so that was left out."
            yield Alert("change_left_out", "ticket", message, (name,))
        if self._sections and cluster.is_in_touch and now - self._matched_at >= MAY_DIFFER_S:
            message = (
                f"The file of {name} differs from the cluster's settings, which are in force, in "
                f"its {', '.join(self._sections)}. Replace the file, or `keelhaul apply` it."
            )
            if file_error is not None:
                message = (
                    f"The file that {name} last took differs from the cluster's settings, and it "
                    f"cannot load the present one: {file_error}. "
                    "For a new `env:` secret, restart it."
                )
            yield Alert("file_differs", "ticket", message, (name,))
        for model in models_lacking_secrets(settings.entries, cluster.config):
            message = (
                f"The file of {name} lacks the api_key or a URL's query for servers of model "
                f"{model}, so {name} leaves them alone. Give it the current file and its secrets, "
                "and reload it. For a new `env:` secret, restart it instead."
            )
            if settings.awaits_apply:
                message += " If that pool was given up before the recovery, run `keelhaul apply`."
            yield Alert("secret_missing", "ticket", message, (name, model))
