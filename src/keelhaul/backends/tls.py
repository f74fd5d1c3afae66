"""A client's side of TLS, in memory, for a socket that somebody else reads and writes."""

import ssl

_RECORD_BYTES = 16 << 10


class Tls:
    """Every method may raise `ssl.SSLError`, and may leave bytes in `outgoing` to be sent."""

    __slots__ = ("_incoming", "_session", "has_ended", "is_established", "outgoing")

    def __init__(self, context: ssl.SSLContext, host: str) -> None:
        self._incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._session = context.wrap_bio(self._incoming, self.outgoing, server_hostname=host)
        self.is_established = False
        # Whether the server has said that it will send no more.
        self.has_ended = False
        self.decrypt(b"")

    def encrypt(self, data: bytes) -> None:
        self._session.write(data)

    def decrypt(self, data: bytes) -> bytes:
        """Takes bytes from the server, those of the handshake included."""
        records = list[bytes]()
        self._incoming.write(data)
        try:
            if not self.is_established:
                self._session.do_handshake()
                self.is_established = True
            while record := self._session.read(_RECORD_BYTES):
                records.append(record)
            self.has_ended = True
        except ssl.SSLWantReadError:
            pass
        return b"".join(records)
