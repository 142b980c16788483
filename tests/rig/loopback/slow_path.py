"""Paths that delay datagrams: an encoder's to a source's input, and an operator's to a server."""

import queue
import socket
import time

from ..threads import in_background

_Address = tuple[str, int]


class SlowPath:
    """Passes what comes to `port` on to port 5100, in order, after `delay`. Answers are not delayed.

    Nothing is passed on before `held_until`, and datagrams leave at least `spacing` apart."""

    def __init__(self, port: int, delay: float = 0.01, spacing: float = 0) -> None:
        self.delay, self.held_until, self._spacing = delay, 0.0, spacing
        self._queue: queue.Queue[tuple[float, bytes]] = queue.Queue()
        self._near, self._far = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
        self._near.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        self._near.bind(("127.0.0.1", port))
        self._far.bind(("127.0.0.1", 0))
        for job in (self._take, self._give, self._answer):
            in_background(job)

    def notice(self, datagram: bytes) -> None:
        """A subclass may look at each datagram that enters."""

    def _take(self) -> None:
        while True:
            datagram, self._sender = self._near.recvfrom(2000)
            self.notice(datagram)
            self._queue.put((max(time.time() + self.delay, self.held_until), datagram))

    def _give(self) -> None:
        while True:
            due, datagram = self._queue.get()
            time.sleep(max(self._spacing, due - time.time()))
            self._far.sendto(datagram, ("127.0.0.1", 5100))

    def _answer(self) -> None:
        while True:
            datagram = self._far.recv(2000)
            self._near.sendto(datagram, self._sender)


class FarPath:
    """What comes to `port` reaches `server` after `delay`, and so do the answers."""

    def __init__(self, port: int, server: int, delay: float) -> None:
        self.address, self._server, self._delay = f"127.0.0.1:{port}", ("127.0.0.1", server), delay
        self._queue: queue.Queue[tuple[float, socket.socket, bytes, _Address]] = queue.Queue()
        self._near = socket.socket(type=socket.SOCK_DGRAM)
        self._near.bind(("127.0.0.1", port))
        in_background(self._take)
        in_background(self._give)

    def _take(self) -> None:
        ends: dict[_Address, socket.socket] = {}
        while True:
            datagram, caller = self._near.recvfrom(2000)
            if caller not in ends:
                ends[caller] = socket.socket(type=socket.SOCK_DGRAM)
                ends[caller].bind(("127.0.0.1", 0))
                in_background(self._answer, ends[caller], caller)
            self._queue.put((time.time() + self._delay, ends[caller], datagram, self._server))

    def _answer(self, end: socket.socket, caller: _Address) -> None:
        while True:
            datagram = end.recv(2000)
            self._queue.put((time.time() + self._delay, self._near, datagram, caller))

    def _give(self) -> None:
        while True:
            due, end, datagram, to = self._queue.get()
            time.sleep(max(0, due - time.time()))
            end.sendto(datagram, to)
