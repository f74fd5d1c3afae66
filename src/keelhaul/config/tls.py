"""TLS for the API and between nodes. Each function returns None if `[tls]` is left out."""

import contextlib
import ssl
from pathlib import Path

from keelhaul.config.error import ConfigError
from keelhaul.config.schema import Config, Tls, split_address


def api_context(config: Config) -> ssl.SSLContext | None:
    if config.tls is None:
        return None
    return _identified(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), config.tls)


def peer_server_context(config: Config) -> ssl.SSLContext | None:
    """With an authority, a connecting node must also show a certificate signed by it."""
    context = api_context(config)
    if context is not None and config.tls is not None and config.tls.authority is not None:
        context.verify_mode = ssl.CERT_REQUIRED
        _trust(context, "authority", config.tls.authority)
    return context


def peer_client_context(config: Config) -> ssl.SSLContext | None:
    """Without an authority, trust the system's and this node's own certificate.

    So one self-signed certificate, copied to every node, is enough.
    """
    if config.tls is None:
        return None
    context = _identified(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), config.tls)
    if config.tls.authority is None:
        context.load_default_certs()
        _trust(context, "certificate", config.tls.certificate)
    else:
        _trust(context, "authority", config.tls.authority)
    return context


def rehearse_peer_handshake(config: Config) -> None:
    """Raise ConfigError unless other nodes would accept this machine's certificate.

    Each machine may have its own, so it need only be valid for one of the peer addresses.
    """
    server, client = peer_server_context(config), peer_client_context(config)
    if server is None or client is None:
        return
    causes = []
    for node in config.nodes:
        try:
            _shake_hands(server, client, split_address(node.peer)[0])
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
        # An empty password, because OpenSSL would otherwise wait for one on the terminal.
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
