"""Many cheap model servers in one process, with vLLM's chunks. The last holds the time it was sent.

A request gets half of its `max_tokens`, in words that do not repeat.
"""

import heapq
import itertools
import re
import select
import socket
import ssl
import time

TOKENS_PER_S = 70
PREFILL_S = 0.1
WORDS = [f"{n:04} " for n in range(1024)]
HEAD = b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n"
ENVELOPE = (
    'data: {"id":"chatcmpl-0123456789abcdef","object":"chat.completion.chunk",'
    '"created":1700000000,"model":"small","choices":[%s]%s}\n\n'
)


def framed(text):
    return b"%x\r\n%b\r\n" % (len(text), text.encode())


def content(text, reason="null"):
    choice = (
        f'{{"index":0,"delta":{{"content":"{text}"}},"logprobs":null,"finish_reason":{reason}}}'
    )
    return framed(ENVELOPE % (choice, ""))


def ending():
    usage = ENVELOPE % ("", ',"usage":{"prompt_tokens":500,"completion_tokens":16}')
    last = content(repr(time.monotonic()), '"stop"')
    return last + framed(usage) + framed("data: [DONE]\n\n") + b"0\r\n\r\n"


def receive(peer):
    """None while a TLS handshake goes on."""
    try:
        return peer.recv(1 << 18)
    except ssl.SSLWantReadError:
        return None


def serve(listeners, tokens_per_chunk, tls):
    gap_s, starts = tokens_per_chunk / TOKENS_PER_S, range(0, len(WORDS), tokens_per_chunk)
    # By how many chunks are left, so that every answer ends with the same words.
    chunks_left = [content("".join(WORDS[n : n + tokens_per_chunk])) for n in reversed(starts)]
    poller, order, due = select.epoll(), itertools.count(), []
    sockets = {listener.fileno(): listener for listener in listeners}
    accepting, requests = set(sockets), {}
    for descriptor in accepting:
        poller.register(descriptor, select.EPOLLIN)

    def forget(peer):
        sockets.pop(peer.fileno(), None)
        requests.pop(peer, None)
        peer.close()

    def take(peer, data):
        request = requests[peer] = requests.get(peer, b"") + data
        if request.endswith(b"}}"):
            del requests[peer]
            closing = b"Connection: close" in request[:500]
            peer.send(HEAD + (b"Connection: close\r\n\r\n" if closing else b"\r\n"))
            chunks = int(re.search(rb'"max_tokens":(\d+)', request[-200:])[1])
            chunks //= 2 * tokens_per_chunk
            heapq.heappush(due, (time.monotonic() + PREFILL_S, next(order), peer, chunks, closing))

    while True:
        for descriptor, _ in poller.poll(0):
            peer = sockets[descriptor]
            if descriptor in accepting:
                peer, _ = peer.accept()
                peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                if tls:
                    peer.setblocking(False)
                    peer = tls.wrap_socket(peer, server_side=True, do_handshake_on_connect=False)
                sockets[peer.fileno()] = peer
                poller.register(peer, select.EPOLLIN)
            elif data := receive(peer):
                take(peer, data)
            elif data is not None:
                forget(peer)
        now = time.monotonic()
        while due and due[0][0] <= now:
            moment, _, peer, chunks, closing = heapq.heappop(due)
            if peer.fileno() < 0:
                continue
            chunk = chunks_left[chunks - 1]
            peer.send(chunk if chunks > 1 else chunk + ending())
            if chunks > 1:
                heapq.heappush(due, (moment + gap_s, next(order), peer, chunks - 1, closing))
            elif closing:
                forget(peer)
        time.sleep(0.00005)
