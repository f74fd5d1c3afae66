"""TLS for the API and between nodes, with certificates that a reload can replace."""

import contextlib
import ssl
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from keelhaul.config.error import ConfigError
from keelhaul.config.schema import Config, Tls, split_address


class _Contexts(NamedTuple):
    api: ssl.SSLContext
    peer_server: ssl.SSLContext
    peer_client: ssl.SSLContext


# The files as this process last read them. They are not read again until a reload, since a
# renewal may have replaced only one of them so far.
_in_force: dict[Tls, _Contexts] = {}


def renew_certificates(config: Config, *, is_runner: bool = False) -> None:
    """Read the files of `[tls]`, and use them for this process's new connections from now on.

    Raises ConfigError, and changes nothing, unless other nodes would accept the certificate.
    """
    if config.tls is not None:
        contexts = _read(config.tls)
        # Nobody dials a runner's peer address, so no host name is checked in its certificate.
        contexts.peer_client.check_hostname = not is_runner
        _rehearse_peer_handshake(contexts, config)
        contexts.peer_client.check_hostname = True
        _in_force[config.tls] = contexts


def api_context(config: Callable[[], Config]) -> ssl.SSLContext | None:
    """`config` gives the settings in force. All three functions return None without `[tls]`."""
    return _listening_context(config, lambda contexts: contexts.api)


def peer_server_context(config: Callable[[], Config]) -> ssl.SSLContext | None:
    return _listening_context(config, lambda contexts: contexts.peer_server)


def peer_client_context(config: Config) -> ssl.SSLContext | None:
    return None if config.tls is None else _current(config.tls).peer_client


def _listening_context(
    config: Callable[[], Config], choose: Callable[[_Contexts], ssl.SSLContext]
) -> ssl.SSLContext | None:
    """A socket keeps its first context, so this one hands each connection to the newest."""

    def switch(connection: ssl.SSLSocket | ssl.SSLObject, *_: object) -> None:
        if (tls := config().tls) is not None:
            connection.context = choose(_current(tls))

    if (tls := config().tls) is None:
        return None
    context = choose(_current(tls))
    context.sni_callback = switch
    return context


def _current(tls: Tls) -> _Contexts:
    if tls not in _in_force:
        _in_force[tls] = _read(tls)
    return _in_force[tls]


def _read(tls: Tls) -> _Contexts:
    api, server = (_identified(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), tls) for _ in range(2))
    client = _identified(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), tls)
    if tls.authority is None:
        # Trusting this node's own certificate lets all nodes share one self-signed certificate.
        client.load_default_certs()
        _trust(client, "certificate", tls.certificate)
    else:
        server.verify_mode = ssl.CERT_REQUIRED
        for context in (server, client):
            _trust(context, "authority", tls.authority)
    return _Contexts(api, server, client)


def _rehearse_peer_handshake(contexts: _Contexts, config: Config) -> None:
    """Each machine may have its own certificate, so it need only suit one of the addresses."""
    causes = []
    for node in config.nodes:
        try:
            _shake_hands(contexts.peer_server, contexts.peer_client, split_address(node.peer)[0])
        except ssl.SSLError as error:
            causes.append(getattr(error, "verify_message", None) or error.reason)
        else:
            return
    raise ConfigError(f"tls.certificate: the other nodes would refuse it: {causes[0]}")


def _shake_hands(server: ssl.SSLContext, client: ssl.SSLContext, host: str) -> None:
    outward, inward = ssl.MemoryBIO(), ssl.MemoryBIO()
    caller = client.wrap_bio(inward, outward, server_hostname=host)
    callee = server.wrap_bio(outward, inward, server_side=True)
    for end in (caller, callee) * 4:
        with contextlib.suppress(ssl.SSLWantReadError):
            end.do_handshake()


def _identified(context: ssl.SSLContext, tls: Tls) -> ssl.SSLContext:
    _require_readable("certificate", tls.certificate)
    _require_readable("private_key", tls.private_key)
    try:
        # The password is empty, because OpenSSL would otherwise wait for one on the terminal.
        context.load_cert_chain(tls.certificate, tls.private_key, password=b"")
    except ssl.SSLError as error:
        raise ConfigError(
            f"tls: {tls.certificate} and {tls.private_key} must be a PEM certificate and its "
            f"own private key, without a password ({error.reason or 'cannot be parsed'})"
        ) from None
    return context


def _trust(context: ssl.SSLContext, name: str, path: str) -> None:
    _require_readable(name, path)
    try:
        context.load_verify_locations(path)
    except ssl.SSLError:
        raise ConfigError(f"tls.{name}: {path} holds no PEM certificate") from None
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN


def _require_readable(name: str, path: str) -> None:
    """OpenSSL's own error does not say which file it could not open."""
    try:
        Path(path).open("rb").close()
    except OSError as error:
        raise ConfigError(f"tls.{name}: {path} cannot be read: {error.strerror}") from None
