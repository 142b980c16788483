"""Puts the probe's plain MPEG-TS into RTP, and gives every source the same datagrams."""

import itertools
import socket
import time
from collections import deque

from ..threads import in_background
from ..ts import rtp_header
from .ports import INPUT_PORT, SLOW_LEG_PORT, WRAPPER_PORT
from .world import World


class RtpWrapper:
    """The input of a source in `cut` fails as a line does, in mid-frame.

    Of its first few datagrams, every other one still arrives."""

    FALTERING = 6

    def __init__(self, world: World, sources: list[str], port_offset: int) -> None:
        self.cut: set[str] = set()
        self.port = INPUT_PORT + port_offset
        self.listener = world.listen(sources[0], WRAPPER_PORT + port_offset)
        self.senders = {source: world.open_socket(source, socket.SOCK_DGRAM) for source in sources}
        in_background(self.run)

    def run(self) -> None:
        since_cut = dict.fromkeys(self.senders, 0)
        for sequence in itertools.count(100):
            payload = self.listener.recv(2048)
            datagram = rtp_header(sequence) + payload
            for source, sender in self.senders.items():
                since_cut[source] = since_cut[source] + 1 if source in self.cut else 0
                if since_cut[source] <= self.FALTERING and since_cut[source] % 2 == 0:
                    sender.sendto(datagram, ("127.0.0.1", self.port))


class TwoLegs(RtpWrapper):
    """A second leg follows `lag_s` behind. `cut` names the sources whose faster leg is out."""

    def __init__(self, world: World, sources: list[str], lag_s: float) -> None:
        self._lag_s = lag_s
        self._held: deque[tuple[float, bytes]] = deque()
        super().__init__(world, sources, port_offset=0)
        in_background(self._run_slow_leg)

    def run(self) -> None:
        for sequence in itertools.count(100):
            payload = self.listener.recv(2048)
            datagram = rtp_header(sequence) + payload
            self._held.append((time.monotonic() + self._lag_s, datagram))
            for source in self.senders.keys() - self.cut:
                self.senders[source].sendto(datagram, ("127.0.0.1", self.port))

    def _run_slow_leg(self) -> None:
        held = self._held
        while True:
            time.sleep(max(0, held[0][0] - time.monotonic()) if held else self._lag_s / 2)
            while held and held[0][0] <= time.monotonic():
                datagram = held.popleft()[1]
                for sender in self.senders.values():
                    sender.sendto(datagram, ("127.0.0.1", SLOW_LEG_PORT))
