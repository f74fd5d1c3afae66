"""The checks on a configuration that its types alone cannot express."""

import ipaddress
import math
import re
from collections.abc import Iterable
from urllib.parse import urlsplit

from msgspec.structs import fields

from keelhaul.config.addresses import without_queries
from keelhaul.config.error import ConfigError
from keelhaul.config.permitted import step_objection
from keelhaul.config.schema import (
    OWN_TO_ADAPTERS,
    ArchiveSettings,
    Config,
    Model,
    Workflow,
    split_address,
)
from keelhaul.config.throwaway import is_throwaway
from keelhaul.jobs.request import MAX_LABEL_CHARS, MAX_STEPS, MAX_TIMEOUT_S
from keelhaul.jobs.sampling import RESERVED_OPTIONS
from keelhaul.jobs.steps import first_objection, output_objection

MIN_SECRET_CHARS = 16
MAX_WORKERS = 48
MAX_DRAIN_S = 86_400
MAX_SLOTS = 1_000_000_000
MAX_WEIGHT = 1_000_000
MAX_PRICE, MAX_BUDGET = 1_000_000, 1_000_000_000

# `keelhaul up` names a folder after each node.
_NODE_NAME = re.compile(r"\w[\w.-]{0,63}")
_ADDRESS = re.compile(r"(\[[0-9A-Fa-f:.]+(%[\w.-]+)?\]|[\w.-]+):[0-9]{1,5}", re.ASCII)
_CLUSTER_ID = re.compile(r"[0-9a-f]{32}")
_BUCKET_URL = re.compile(r"s3://\w[\w.-]*(/\w[\w.-]*)*/?", re.ASCII)
_ENDPOINT = re.compile(r"https?://[\w.:/\[\]-]+", re.ASCII)
_WILDCARDS = ("0.0.0.0", "::")
_CONTROL = re.compile(r"[\x00-\x1f\x7f]")
_TAG = re.compile(r"[\w:.-]+")
_VISIBLE_ASCII = re.compile(r"[!-~]+")
_ONLY_FOR_CHATS = (
    *("cost", "budget_per_day", "quality", "quality_model", "reasoning_tag", "extra_sampling"),
    *("inputs", "tools", "listed_only", "scale_weight", "kv_tokens"),
)
_TOKEN = re.compile(r"[!-~]([ -~]*[!-~])?")
_TOKEN_RULE = "must be printable ASCII, not empty and with no space at either end"


def check_rules(config: Config) -> None:
    _check_cluster(config)
    _check_nodes(config)
    _check_access(config)
    _require(bool(config.models), "models", "needs at least one model")
    for_steps = config.for_steps()
    _require(bool(for_steps.models), "models", "needs at least one model that serves chats")
    for index, model in enumerate(config.models):
        key = f"models[{index}]"
        _require_label(model.name, f"{key}.name")
        _require(model.model != "", f"{key}.model", "must not be empty")
        if model.base is None:
            _check_model(model, key)
            _check_cost(model, key)
            _check_judge(model, key, for_steps.base_models)
            _check_forwarded(model, key)
        else:
            _check_adapter(model, key, for_steps.base_models)
    _require_distinct((f"models[{i}].name", m.name) for i, m in enumerate(config.models))
    _require_distinct(
        (f"models[{i}].servers[{j}]", url.rstrip("/"))
        for i, model in enumerate(config.models)
        for j, url in enumerate(model.servers)
    )
    for index, workflow in enumerate(config.workflows):
        _check_workflow(workflow, f"workflows[{index}]", for_steps.models)
    _require_distinct((f"workflows[{i}].name", w.name) for i, w in enumerate(config.workflows))
    _check_tenants(config)
    _check_trials(for_steps)
    if config.archive is not None:
        _check_archive(config.archive)


def check_runner(config: Config, api: str, peer: str) -> str:
    """Check a runner's addresses as a node's are. Returns its API's, as others would reach it."""
    api_host, api_port = _address(api, "--api", 1)
    _address(peer, "--peer", 1)
    _check_exposure(config, "this runner", api, peer)
    if api_host not in _WILDCARDS:
        return api
    cause = "must name this machine, since --api does not"
    _require(split_address(peer)[0] not in _WILDCARDS, "--peer", cause)
    return f"{peer.rpartition(':')[0]}:{api_port}"


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host.lower() == "localhost"


def _require(holds: bool, key: str, cause: str) -> None:
    if not holds:
        raise ConfigError(f"{key}: {cause}")


def _require_distinct(entries: Iterable[tuple[str, str]], *, secret: bool = False) -> None:
    first_keys: dict[str, str] = {}
    for key, value in entries:
        first = first_keys.setdefault(value, key)
        if first != key:
            shown = "this value" if secret else f'"{without_queries(value)}"'
            raise ConfigError(f"{key}: {shown} is already used by {first}")


def is_label(value: str) -> bool:
    return bool(value.strip()) and len(value) <= MAX_LABEL_CHARS and not _CONTROL.search(value)


def _require_label(value: str, key: str) -> None:
    _require(is_label(value), key, f"must be 1 to {MAX_LABEL_CHARS} characters on one line")


def _check_cluster(config: Config) -> None:
    cluster = config.cluster
    _require(0 < cluster.retention_s < math.inf, "cluster.retention_s", "must be above 0")
    holds = 0 <= cluster.least_drain_s <= MAX_DRAIN_S
    _require(holds, "cluster.drain_s", f"must be from 0 to {MAX_DRAIN_S}")
    for name, count in ("workers", cluster.workers), ("partitions", cluster.partitions):
        holds = count is None or 1 <= count <= MAX_WORKERS
        _require(holds, f"cluster.{name}", f"must be from 1 to {MAX_WORKERS}")
    if cluster.id is not None:
        cause = "must be the 32 hex digits that a node logs as `cluster` when it starts"
        _require(bool(_CLUSTER_ID.fullmatch(cluster.id)), "cluster.id", cause)
    if cluster.secret is not None:
        _require(cluster.secret != (), "cluster.secret", "must not be an empty list")
        holds = min(map(len, cluster.secrets)) >= MIN_SECRET_CHARS
        _require(holds, "cluster.secret", f"must be {MIN_SECRET_CHARS} characters or more")


def _check_nodes(config: Config) -> None:
    _require(bool(config.nodes), "nodes", "needs at least one node")
    ports = config.cluster.partitions or 1
    listeners = []
    for index, node in enumerate(config.nodes):
        key = f"nodes[{index}]"
        cause = 'must be 1 to 64 letters, digits, "_", "." or "-", and not start with "." or "-"'
        _require(bool(_NODE_NAME.fullmatch(node.name)), f"{key}.name", cause)
        api_host, api_port = _address(node.api, f"{key}.api", 1)
        peer_host, peer_port = _address(node.peer, f"{key}.peer", ports)
        if api_host in _WILDCARDS:
            api_host = peer_host  # every interface of the machine that the peer address names
        if len(config.nodes) > 1:
            cause = "must be an address that the other nodes can connect to"
            _require(peer_host not in _WILDCARDS, f"{key}.peer", cause)
        listeners.append((f"{key}.api", f"{api_host}:{api_port}"))
        for offset in range(ports):
            reach = f" (with cluster.partitions = {ports}, it takes {ports} ports)"
            owner = f"{key}.peer{reach if offset else ''}"
            listeners.append((owner, f"{peer_host}:{peer_port + offset}"))
    _require_distinct((f"nodes[{i}].name", node.name) for i, node in enumerate(config.nodes))
    _require_distinct(listeners)


def _address(address: str, key: str, ports: int) -> tuple[str, int]:
    cause = f'"{address}" must be host:port, such as "127.0.0.1:7400" or "[::1]:7400"'
    _require(bool(_ADDRESS.fullmatch(address)), key, cause)
    host, port = split_address(address)
    _require(_is_host_name(host), key, f'"{host}" has an empty or overlong part between dots')
    highest = 65_536 - ports
    _require(1 <= port <= highest, key, f"the port must be from 1 to {highest}")
    return "127.0.0.1" if host.lower() == "localhost" else host.lower(), port


def _is_host_name(host: str) -> bool:
    """Connecting to any other raises an error that is not an OSError."""
    try:
        return bool(host.encode("idna"))
    except UnicodeError:
        return False


def _check_access(config: Config) -> None:
    for index, key in enumerate(config.keys):
        _require(bool(_TOKEN.fullmatch(key.token)), f"keys[{index}].token", _TOKEN_RULE)
        if key.tenant is not None:
            _require_label(key.tenant, f"keys[{index}].tenant")
    tokens = ((f"keys[{i}].token", key.token) for i, key in enumerate(config.keys))
    _require_distinct(tokens, secret=True)
    for node in config.nodes:
        _check_exposure(config, f"node {node.name}", node.api, node.peer)
    cause = (
        "is required with keys, or any user of the machine could get past them at a peer port. "
        "`keelhaul apply` does not carry it: to give a running cluster one, add it to every "
        "node's file, and restart all nodes together"
    )
    _require(config.cluster.secret is not None or not config.keys, "cluster.secret", cause)


def _check_exposure(config: Config, whose: str, api: str, peer: str) -> None:
    for address in api, peer:
        if not is_loopback(split_address(address)[0]):
            cause = f"is required, because {address} of {whose} is not loopback"
            _require(config.cluster.secret is not None, "cluster.secret", cause)
            _require(bool(config.keys), "keys", f"at least one {cause}")
    # Peers encrypt their messages with the secret, so only the API needs TLS.
    if config.tls is None and not is_loopback(split_address(api)[0]):
        cause = (
            f"{api} of {whose} is not loopback, so keys and jobs' text would cross the network "
            "unencrypted. Add [tls], or set this to true if something else encrypts them"
        )
        _require(config.cluster.plaintext or is_throwaway(), "cluster.plaintext", cause)


def _check_adapter(adapter: Model, key: str, bases: list[Model]) -> None:
    asked_for = {base.name: base.asked_for for base in bases}
    cause = f"must name a model with servers of its own; those are {', '.join(asked_for)}"
    _require(adapter.base in asked_for, f"{key}.base", cause)
    cause = "must differ from its base's, or the servers would run the base"
    _require(adapter.asked_for != asked_for[adapter.base or ""], f"{key}.model", cause)
    plain = Model(adapter.name)
    for name in [field.name for field in fields(Model) if field.name not in OWN_TO_ADAPTERS]:
        cause = f"cannot be set for an adapter, which has that of {adapter.base}"
        _require(getattr(adapter, name) == getattr(plain, name), f"{key}.{name}", cause)


def _check_model(model: Model, key: str) -> None:
    _require(model.slots >= 1, f"{key}.slots", "must be 1 or more")
    _require(model.slots <= MAX_SLOTS, f"{key}.slots", f"must be at most {MAX_SLOTS}")
    is_sound = model.scale_weight is None or 0 < model.scale_weight <= 1e6
    _require(is_sound, f"{key}.scale_weight", "must be above 0, and at most 1000000")
    _require(model.context_tokens >= 1, f"{key}.context_tokens", "must be 1 or more")
    is_sound = model.kv_tokens is None or 1 <= model.kv_tokens <= 10**12
    _require(is_sound, f"{key}.kv_tokens", "must be from 1 to 1000000000000")
    holds = bool(model.servers or model.servers_file or model.servers_dns)
    _require(holds, f"{key}.servers", "needs at least one server")
    for index, url in enumerate(model.servers):
        check_server_url(url, f"{key}.servers[{index}]")
    if model.servers_dns is not None:
        check_server_url(model.servers_dns, f"{key}.servers_dns")
        cause = "must be http://, since each server is called by an address and not by this name"
        _require(urlsplit(model.servers_dns).scheme == "http", f"{key}.servers_dns", cause)
    servers = set(model.servers)
    for index, url in enumerate(model.draining):
        cause = f"must be written exactly as in {key}.servers"
        _require(url in servers, f"{key}.draining[{index}]", cause)
    if model.api_key is not None:
        _require(bool(_TOKEN.fullmatch(model.api_key)), f"{key}.api_key", _TOKEN_RULE)
    if model.reasoning_tag:
        holds = bool(_TAG.fullmatch(model.reasoning_tag))
        _require(holds, f"{key}.reasoning_tag", 'must be the name alone, such as "think"')
    for index, option in enumerate(model.extra_sampling):
        cause = f'"{option}" is set by keelhaul itself'
        _require(option not in RESERVED_OPTIONS, f"{key}.extra_sampling[{index}]", cause)
    _require("text" in model.inputs, f"{key}.inputs", 'must be ["text"] or ["text", "image"]')
    holds = 0 < model.quality_timeout_s <= 3600
    _require(holds, f"{key}.quality_timeout_s", "must be over 0, and at most 3600")
    if model.quality_url is None:
        _require(model.quality != "url", f"{key}.quality_url", 'is required by quality = "url"')
    else:
        _require(model.quality == "url", f"{key}.quality_url", 'needs quality = "url"')
        _check_url(model.quality_url, f"{key}.quality_url")


def _check_forwarded(model: Model, key: str) -> None:
    plain = Model(model.name)
    for name in _ONLY_FOR_CHATS if model.serves != "chat" else ():
        cause = f'cannot be set with serves = "{model.serves}"'
        _require(getattr(model, name) == getattr(plain, name), f"{key}.{name}", cause)


def _check_cost(model: Model, key: str) -> None:
    cost, budget = model.cost, model.budget_per_day
    _require(cost is not None or budget is None, f"{key}.cost", "is required by budget_per_day")
    _require(budget is not None or cost is None, f"{key}.budget_per_day", "is required by cost")
    if cost is not None and budget is not None:
        for name, price in ("input", cost.input), ("output", cost.output):
            _require(
                0 <= price <= MAX_PRICE, f"{key}.cost.{name}", f"must be from 0 to {MAX_PRICE}"
            )
        holds = 0 <= budget <= MAX_BUDGET
        _require(holds, f"{key}.budget_per_day", f"must be from 0 to {MAX_BUDGET}")


def _check_judge(model: Model, key: str, bases: list[Model]) -> None:
    if model.quality == "judge":
        judges = [base for base in bases if model.quality_model in (None, base.name)]
        holds = not judges or any(judge.cost is None for judge in judges)
        _require(holds, f"{key}.quality_model", "must be a model with no cost")
    if model.quality_model is not None:
        _require(model.quality == "judge", f"{key}.quality_model", 'needs quality = "judge"')
        names = [base.name for base in bases]
        cause = f"must name a model with servers of its own; those are {', '.join(names)}"
        _require(model.quality_model in names, f"{key}.quality_model", cause)


def _check_tenants(config: Config) -> None:
    names = [model.name for model in config.models]
    for index, tenant in enumerate(config.tenants):
        _require_label(tenant.name, f"tenants[{index}].name")
        cause = f"must be from {1 / MAX_WEIGHT:f} to {MAX_WEIGHT}"
        _require(1 / MAX_WEIGHT <= tenant.weight <= MAX_WEIGHT, f"tenants[{index}].weight", cause)
        holds = tenant.tokens_per_minute is None or tenant.tokens_per_minute >= 1
        _require(holds, f"tenants[{index}].tokens_per_minute", "must be 1 or more")
        for place, name in enumerate(tenant.models or ()):
            cause = f'"{name}" is not a model; the models are {", ".join(names)}'
            _require(name in names, f"tenants[{index}].models[{place}]", cause)
    _require_distinct((f"tenants[{i}].name", t.name) for i, t in enumerate(config.tenants))


def _check_trials(config: Config) -> None:
    names = [model.name for model in config.models]
    for index, trial in enumerate(config.trials):
        key = f"trials[{index}]"
        _require_label(trial.name, f"{key}.name")
        _require(0 <= trial.share <= 1, f"{key}.share", "must be from 0 to 1")
        for model, weight in trial.split.items():
            cause = f"is not a model; the models are {', '.join(names)}"
            _require(model in names, f"{key}.split.{model}", cause)
            _require(0 <= weight < math.inf, f"{key}.split.{model}", "must be 0 or more")
        _require(any(trial.split.values()), f"{key}.split", "needs a model with a weight above 0")
    _require_distinct((f"trials[{i}].name", trial.name) for i, trial in enumerate(config.trials))
    total = round(sum(trial.share for trial in config.trials), 9)
    _require(total <= 1, "trials", f"the shares total {total:g}, and may total at most 1")


def check_server_url(url: str, key: str) -> None:
    _check_url(url, key)
    cause = 'must stop before "/chat/completions", as in "http://127.0.0.1:9000/v1"'
    _require(not urlsplit(url).path.rstrip("/").endswith("/chat/completions"), key, cause)


def _check_archive(archive: ArchiveSettings) -> None:
    cause = 'must be like "s3://bucket" or "s3://bucket/prefix", in letters, digits and . _ -'
    _require(bool(_BUCKET_URL.fullmatch(archive.url)), "archive.url", cause)
    if archive.endpoint is not None:
        _check_url(archive.endpoint, "archive.endpoint")
        cause = "may have only a host, a port and a path"
        _require(bool(_ENDPOINT.fullmatch(archive.endpoint)), "archive.endpoint", cause)
    cause = 'must be a name such as "us-east-1"'
    _require(bool(re.fullmatch(r"[\w-]+", archive.region, re.ASCII)), "archive.region", cause)
    for name in "access_key", "secret_key":
        holds = bool(_VISIBLE_ASCII.fullmatch(getattr(archive, name)))
        _require(holds, f"archive.{name}", "must be printable ASCII, with no space")
    _require(archive.local_s >= 0, "archive.local_s", "must be at least 0")


def _check_url(url: str, key: str) -> None:
    cause = 'must be an http:// or https:// URL, such as "http://127.0.0.1:9000/v1"'
    try:
        parts = urlsplit(url)
        holds = parts.scheme in ("http", "https") and bool(parts.hostname) and parts.port != 0
    except ValueError:
        raise ConfigError(f"{key}: {cause}") from None
    _require(holds and "#" not in url, key, cause)
    _require(parts.username is None, key, "must not hold a user or password")
    cause = "must hold no spaces, and only ASCII (percent-encode the rest)"
    _require(bool(_VISIBLE_ASCII.fullmatch(url)), key, cause)


def _check_workflow(workflow: Workflow, key: str, models: tuple[Model, ...]) -> None:
    _require_label(workflow.name, f"{key}.name")
    _require(1 <= len(workflow.steps) <= MAX_STEPS, f"{key}.steps", f"needs 1 to {MAX_STEPS} steps")
    for name, seconds in (("deadline_s", workflow.deadline_s), ("timeout_s", workflow.timeout_s)):
        holds = seconds is None or 0 < seconds <= MAX_TIMEOUT_S
        _require(holds, f"{key}.{name}", f"must be above 0 and at most {MAX_TIMEOUT_S}")
    if found := first_objection(workflow.steps):
        raise ConfigError(f"{key}.steps[{found[0]}].{found[1].field}: {found[1].cause}")
    if objection := output_objection(workflow.output_from, workflow.steps):
        raise ConfigError(f"{key}.{objection.field}: {objection.cause}")
    for index, step in enumerate(workflow.steps):
        if objection := step_objection(step, models):
            raise ConfigError(f"{key}.steps[{index}].{objection.field}: {objection.cause}")
