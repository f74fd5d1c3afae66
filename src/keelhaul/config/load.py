"""Turn a TOML file into a `Config` that has passed every check."""

import datetime
import difflib
import math
import os
import re
import tomllib
import unicodedata
from pathlib import Path
from typing import Any

import msgspec
from msgspec.inspect import LiteralType, StructType, Type, UnionType, VarTupleType, type_info

from keelhaul.config.error import ConfigError
from keelhaul.config.paths import anchored
from keelhaul.config.rules import check_rules
from keelhaul.config.schema import NOT_IN_FILES, Config, Model

__all__ = ["ConfigError", "load_config"]

MAX_FILE_BYTES = 16 << 20
_TOML_WORDS = {
    "`int`": "a whole number",
    "`float`": "a number",
    "`object`": "a table",
    "`array`": "a list",
    "`str`": "a quoted string",
}


def load_config(path: Path, named: list[str] | None = None) -> Config:
    """Read and check the file. Secrets come back resolved and paths absolute.

    The paths of the secrets and certificates that it names are added to `named`.
    """
    named = [] if named is None else named
    folder = anchored(path).parent
    try:
        document = _parse(_read_text(path))
        _refuse_unsendable(document, "")
        _refuse_unknown_names(document, type_info(Config), "")
        _convert(document)  # so that the next steps can rely on the shapes
        _refuse_unlisted_adapters(document)
        _resolve_secrets(document, folder, named)
        _resolve_paths(document, folder)
        named += document.get("tls", {}).values()
        config = _convert(document)
        check_rules(config)
    except ConfigError as error:
        raise ConfigError(f"{path}: {error}") from None
    except RecursionError:
        raise ConfigError(f"{path}: is nested too deeply") from None
    return config


def _read_text(path: Path) -> str:
    try:
        with path.open("rb") as file:
            content = file.read(MAX_FILE_BYTES + 1)
    except OSError as error:
        raise ConfigError(f"cannot be read: {error.strerror}") from None
    if len(content) > MAX_FILE_BYTES:
        raise ConfigError(f"is larger than {MAX_FILE_BYTES >> 20} MiB")
    try:
        return content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line = content.count(b"\n", 0, error.start) + 1
        raise ConfigError(f"is not UTF-8 at line {line}; save the file as UTF-8") from None


def _parse(text: str) -> dict[str, Any]:
    try:
        return tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        raise ConfigError(f"is not valid TOML: {error}{_culprit(text, str(error))}") from None


def _culprit(text: str, error: str) -> str:
    """Names an invisible or look-alike character, such as one pasted from a document."""
    place = re.search(r"line (\d+), column (\d+)", error)
    found = text.split("\n")[int(place[1]) - 1][int(place[2]) - 1 :][:1] if place else ""
    if found.isascii():
        return ""
    return f"; it has a {unicodedata.name(found, 'non-ASCII character').lower()} there"


def _convert(document: dict[str, Any]) -> Config:
    try:
        return msgspec.convert(document, Config)
    except msgspec.ValidationError as error:
        cause, _, key = str(error).partition(" - at `$.")
        cause = re.sub(r" \| null", "", cause).replace("Object missing required field", "missing")
        for word, plain in _TOML_WORDS.items():
            cause = cause.replace(word, plain)
        cause = cause[0].lower() + cause[1:]
        raise ConfigError(f"{key.rstrip('`')}: {cause}" if key else cause) from None


def _refuse_unsendable(value: object, key: str) -> None:
    """Nodes send each other no number of over 64 bits, and a workflow's steps become JSON."""
    if isinstance(value, dict):
        for name, item in value.items():
            _refuse_unsendable(item, f"{key}.{name}" if key else name)
    elif isinstance(value, list):
        for index, item in enumerate(value):
            _refuse_unsendable(item, f"{key}[{index}]")
    elif isinstance(value, int) and not -(1 << 63) <= value < 1 << 63:
        raise ConfigError(f"{key}: is too large a number")
    elif key.startswith("workflows[") and ".steps[" in key:
        if isinstance(value, datetime.date | datetime.time):
            raise ConfigError(f"{key}: JSON has no dates or times; put it in quotes")
        if isinstance(value, float) and not math.isfinite(value):
            raise ConfigError(f"{key}: JSON has no {value}")


def _refuse_unknown_names(value: object, kind: Type, key: str) -> None:
    if isinstance(kind, UnionType):
        for member in kind.types:
            _refuse_unknown_names(value, member, key)
    elif isinstance(kind, VarTupleType) and isinstance(value, list):
        for index, item in enumerate(value):
            _refuse_unknown_names(item, kind.item_type, f"{key}[{index}]")
    elif isinstance(kind, VarTupleType) and isinstance(value, dict):
        raise ConfigError(f"{key}: expected a list; write [[{key}]] with two brackets")
    elif isinstance(kind, LiteralType) and isinstance(value, str) and value not in kind.values:
        choices = ", ".join(f'"{choice}"' for choice in kind.values)
        raise ConfigError(f"{key}: must be one of {choices}")
    elif isinstance(kind, StructType) and isinstance(value, dict):
        known = _keys_of(kind)
        for name, item in value.items():
            inner = f"{key}.{name}" if key else name
            if name not in known:
                raise ConfigError(f"{inner}: unknown key; {_suggestion(name, list(known))}")
            _refuse_unknown_names(item, known[name], inner)


def _refuse_unlisted_adapters(document: dict[str, Any]) -> None:
    """Only the file shows whether the default was written out."""
    for index, model in enumerate(document["models"]):
        if "base" in model and model.get("listed_only") is False:
            raise ConfigError(f"models[{index}].listed_only: is always true for an adapter")


def _keys_of(kind: StructType) -> dict[str, Type]:
    hidden = NOT_IN_FILES if kind.cls is Model else ()
    return {f.encode_name: f.type for f in kind.fields if f.name not in hidden}


def _suggestion(name: str, known: list[str]) -> str:
    nearest = difflib.get_close_matches(name.lower(), known, n=1, cutoff=0)[0]
    # A key under the wrong heading is spelled right, so suggesting a similar key would mislead.
    homes = [heading for heading, names in _keys_by_heading().items() if name in names]
    home = f' ("{name}" belongs under {" or ".join(homes)})' if homes else ""
    return f'the nearest known one is "{nearest}"{home}'


def _keys_by_heading() -> dict[str, set[str]]:
    root = type_info(Config)
    assert isinstance(root, StructType)
    headings = {}
    for field in root.fields:
        kind, heading = field.type, f"[{field.name}]"
        if isinstance(kind, UnionType):
            kind = kind.types[0]
        if isinstance(kind, VarTupleType):
            kind, heading = kind.item_type, f"[{heading}]"
        if isinstance(kind, StructType):
            headings[heading] = set(_keys_of(kind))
    return headings


def _resolve_secrets(document: dict[str, Any], folder: Path, named: list[str]) -> None:
    places = [
        (document.get("cluster", {}), "cluster", "secret"),
        *[(document.get("archive", {}), "archive", name) for name in ("access_key", "secret_key")],
        *[(key, f"keys[{i}]", "token") for i, key in enumerate(document.get("keys", ()))],
        *[(model, f"models[{i}]", "api_key") for i, model in enumerate(document["models"])],
    ]
    for table, table_key, name in places:
        if name in table:
            try:
                written = table[name]
                if isinstance(written, list):
                    table[name] = [_secret(one, folder, named) for one in written]
                else:
                    table[name] = _secret(written, folder, named)
            except ConfigError as error:
                raise ConfigError(f"{table_key}.{name}: {error}") from None


def _secret(written: str, folder: Path, named: list[str]) -> str:
    """Resolves `env:` and `file:`. A file is read at each reload, which lets keys rotate."""
    if written.startswith("env:"):
        variable = written.removeprefix("env:").strip()
        source = f"the environment variable {variable}"
        if variable not in os.environ:
            raise ConfigError(f"{source} is not set")
        value = os.environ[variable]
    elif written.startswith("file:"):
        named.append(source := _path(written.removeprefix("file:").strip(), folder))
        try:
            value = _read_text(Path(source))
        except ConfigError as error:
            raise ConfigError(f"{source} {error}") from None
    else:
        return written
    # Files end in a newline, and environment files saved on Windows leave a carriage return.
    if not value.strip():
        raise ConfigError(f"{source} is empty")
    return value.strip()


def _resolve_paths(document: dict[str, Any], folder: Path) -> None:
    tls = document.get("tls", {})
    places = [(tls, name) for name in tls]
    places += [(model, "servers_file") for model in document["models"] if "servers_file" in model]
    for table, name in places:
        table[name] = _path(table[name], folder)


def _path(written: str, folder: Path) -> str:
    if "\0" in written:
        raise ConfigError(f"the path {written!r} holds a NUL character")
    return str(anchored(folder / os.path.expanduser(written)))
