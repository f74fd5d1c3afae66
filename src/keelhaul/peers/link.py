"""One connection: length-prefixed messages, after both ends prove that they know the secret."""

import asyncio
import hmac
import os
import time
from collections.abc import Callable, Sequence
from typing import cast

from keelhaul.clock import PauseAwareClock

FORMAT = b"keelhaul-peer-2\n"
# A connection is closed after this much silence. It allows for a second without traffic before the
# peer even stalls.
SILENCE_S = 3.5
ROUND_S = 0.25
# A keep-alive is due every second round, even if that round comes a little early.
_PULSE_S = 0.45
_NONCE_BYTES = 16
_PROOF_BYTES = 32
_MAX_UNPROVEN_BYTES = 1 << 16
_MAX_MESSAGE_BYTES = (1 << 32) - 1
# A peer this far behind is better served by a new connection and a catch-up.
_MAX_UNSENT_BYTES = 512 << 20


def framed(message: bytes) -> bytes:
    return len(message).to_bytes(4) + message


class Link(asyncio.Protocol):
    """Each end sends a nonce, then its greeting under a proof that covers both nonces."""

    def __init__(
        self,
        secrets: Sequence[bytes],
        greeting: bytes,
        clock: PauseAwareClock,
        *,
        dialled: bool,
        on_open: Callable[["Link"], None],
        on_greeting: Callable[["Link", bytes], None],
        on_close: Callable[["Link"], None],
    ) -> None:
        self.dialled = dialled
        self.peer: int | None = None
        # Why the other end was turned away, if it was.
        self.refusal = ""
        self.closed = False
        self.on_message: Callable[[Link, memoryview], None] = Link._take_nonce
        # This end proves that it knows the first, and accepts proof of any.
        self._secrets = secrets
        self._greeting = greeting
        self._on_open = on_open
        self._on_greeting = on_greeting
        self._on_close = on_close
        self._nonce = os.urandom(_NONCE_BYTES)
        self._nonces = b""
        self._limit = _MAX_UNPROVEN_BYTES
        self._parts: list[bytes] = []
        self._missing = 0
        self._clock = clock
        self._heard_at = clock.waking_s
        self._pulsed_at = time.monotonic()
        self._wrote = False
        self._lost = False
        self._transport: asyncio.Transport

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(_MAX_UNSENT_BYTES)
        self.write(framed(FORMAT + self._nonce))
        self._on_open(self)

    @property
    def challenged(self) -> bool:
        return bool(self._nonces)

    @property
    def proven(self) -> bool:
        return self._limit == _MAX_MESSAGE_BYTES

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed = True
        if not self._lost:
            self._lost = True
            self._on_close(self)

    def pause_writing(self) -> None:
        self.close()

    def write(self, data: bytes) -> None:
        if not self._transport.is_closing():
            self._wrote = True
            try:
                self._transport.write(data)
            except RuntimeError:
                # uvloop shuts a connection whose dial was cancelled late, and tells nobody.
                self.close()

    def close(self, refusal: str = "") -> None:
        self.refusal = self.refusal or refusal
        self.closed = True
        self._transport.abort()
        asyncio.get_running_loop().call_soon(self.connection_lost, None)

    def listen(self) -> None:
        """Call after each tick of the clock."""
        if self._clock.waking_s - self._heard_at > SILENCE_S:
            self.close()

    def pulse(self, now: float) -> None:
        if now - self._pulsed_at > SILENCE_S:
            self.close()
        elif now - self._pulsed_at >= _PULSE_S:
            if self.peer is not None and not self._wrote:
                self.write(framed(b""))
            self._pulsed_at, self._wrote = now, False

    def data_received(self, data: bytes) -> None:
        if time.monotonic() - self._pulsed_at > SILENCE_S:
            # Messages that piled up while this process was stopped are too old to act on.
            self.close()
            return
        if self.peer is not None:
            self._heard_at = self._clock.waking_s
        if self._parts:
            self._parts.append(data)
            self._missing -= len(data)
            if self._missing > 0:
                return
            data, self._parts = b"".join(self._parts), []
        view, start = memoryview(data), 0
        while start < len(data) and not self.closed:
            length = int.from_bytes(view[start : start + 4]) if len(data) - start >= 4 else 0
            end = start + 4 + length
            if length > self._limit:
                self.close("it does not speak the peer protocol")
            elif end > len(data):
                self._parts, self._missing = [data[start:]], end - len(data)
            elif length:
                self.on_message(self, view[start + 4 : end])
            start = end

    def _take_nonce(self, message: memoryview) -> None:
        if len(message) != len(FORMAT) + _NONCE_BYTES or message[: len(FORMAT)] != FORMAT:
            self.close("it speaks another version of the peer protocol")
            return
        theirs = bytes(message[len(FORMAT) :])
        self._nonces = self._nonce + theirs if self.dialled else theirs + self._nonce
        self.on_message = Link._take_greeting
        if self.dialled:
            self._greet()

    def _take_greeting(self, message: memoryview) -> None:
        proof, greeting = bytes(message[:_PROOF_BYTES]), bytes(message[_PROOF_BYTES:])
        proofs = (self._proof(key, greeting, dialled=not self.dialled) for key in self._secrets)
        if not any(hmac.compare_digest(proof, valid) for valid in proofs):
            self.close("its cluster secret differs")
            return
        if not self.dialled:
            # The greeting is sent only after the other end's proof, so a stranger who dials in
            # learns nothing.
            self._greet()
        self._limit = _MAX_MESSAGE_BYTES
        self.on_message = Link._ignore
        self._on_greeting(self, greeting)

    def _ignore(self, message: memoryview) -> None:
        pass

    def _greet(self) -> None:
        proof = self._proof(self._secrets[0], self._greeting, dialled=self.dialled)
        self.write(framed(proof + self._greeting))

    def _proof(self, secret: bytes, greeting: bytes, *, dialled: bool) -> bytes:
        return hmac.digest(secret, bytes([dialled]) + self._nonces + greeting, "sha256")
