"""Sends a chat's live text at once if it may. See `eventloop/listeners.py`."""

import functools
from collections.abc import Callable
from dataclasses import dataclass

from keelhaul.api.chat_stream import ChatStream
from keelhaul.api.narration import Narrator
from keelhaul.api.service import SettingsAccess
from keelhaul.eventloop import listeners
from keelhaul.settings.keys import Keyring


@dataclass(slots=True)
class Shortcut:
    stream: ChatStream
    narrator: Narrator
    settings: SettingsAccess
    # Those by which the client's key was last confirmed.
    keys: Keyring

    def send(self, text: str) -> bool:
        if is_allowed := self.stream.is_clear and _current_keys(self.settings) is self.keys:
            self.stream.write_now(self.narrator.add_text(text))
        return is_allowed

    def lend(self, inlet: listeners.Borrower, on_sent: Callable[[str], None]) -> bool:
        if (frame := self.narrator.frame()) is None:
            return False
        listeners.current_permit = functools.partial(_current_keys, self.settings)
        return self.stream.lend(inlet, frame, self.keys, (self.narrator.note_sent, on_sent))

    def recall(self) -> None:
        self.stream.recall()


def _current_keys(settings: SettingsAccess) -> Keyring | None:
    return settings.keyring if settings.is_current else None
