"""Many cheap model servers in one process. The last chunk carries the time it was sent."""

import heapq
import itertools
import select
import socket
import time

TOKENS = 304
TOKENS_PER_S = 100
WORD = "word "
HEAD = b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n"
ENVELOPE = (
    'data: {"id":"chatcmpl-0123456789abcdef","object":"chat.completion.chunk",'
    '"created":1700000000,"model":"small","choices":[%s]%s}\n\n'
)


def framed(text):
    return b"%x\r\n%b\r\n" % (len(text), text.encode())


def content(text, reason="null"):
    choice = f'{{"index":0,"delta":{{"content":"{text}"}},"finish_reason":{reason}}}'
    return framed(ENVELOPE % (choice, ""))


def ending():
    usage = ENVELOPE % ("", f',"usage":{{"prompt_tokens":500,"completion_tokens":{TOKENS}}}')
    last = content(repr(time.monotonic()), '"stop"')
    return last + framed(usage) + framed("data: [DONE]\n\n") + b"0\r\n\r\n"


def serve(listeners, tokens_per_chunk):
    chunk, gap_s = content(WORD * tokens_per_chunk), tokens_per_chunk / TOKENS_PER_S
    poller, order, due = select.epoll(), itertools.count(), []
    sockets = {listener.fileno(): listener for listener in listeners}
    accepting = set(sockets)
    for descriptor in accepting:
        poller.register(descriptor, select.EPOLLIN)

    def forget(peer):
        sockets.pop(peer.fileno(), None)
        peer.close()

    while True:
        for descriptor, _ in poller.poll(0):
            peer = sockets[descriptor]
            if descriptor in accepting:
                peer, _ = peer.accept()
                peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                sockets[peer.fileno()] = peer
                poller.register(peer, select.EPOLLIN)
                continue
            try:
                request = peer.recv(1 << 16)
            except OSError:
                request = b""
            if not request:
                forget(peer)
            elif request.startswith(b"POST"):
                closing = b"Connection: close" in request
                peer.send(HEAD + (b"Connection: close\r\n\r\n" if closing else b"\r\n"))
                chunks = TOKENS // tokens_per_chunk
                heapq.heappush(due, (time.monotonic() + gap_s, next(order), peer, chunks, closing))
        now = time.monotonic()
        while due and due[0][0] <= now:
            moment, _, peer, chunks, closing = heapq.heappop(due)
            try:
                peer.send(chunk if chunks > 1 else chunk + ending())
            except OSError:
                continue
            if chunks > 1:
                heapq.heappush(due, (moment + gap_s, next(order), peer, chunks - 1, closing))
            elif closing:
                forget(peer)
        time.sleep(0.00005)
