"""The way from an encoder to one source, as raw UDP, RTP or SRT, with the plan's cuts and losses."""

import contextlib
import itertools
import random
import socket
import struct
import subprocess

from .frames import FRAME_START, PACKET, VIDEO_PID, packets_of, pid_of
from .plan import SRT_INPUT_LATENCY_MS, Plan, with_port
from .record import Recorder, of_feed
from .stamped import receive, stamped_socket

_DATAGRAM = 7 * PACKET
_LEG_LOSS = 0.03
_MARK_PORT = 5020


def datagrams_of(burst: bytes) -> list[bytes]:
    return [burst[at : at + _DATAGRAM] for at in range(0, len(burst), _DATAGRAM)]


def _start_srt_caller(host: str, port: int) -> None:
    """It takes UDP on loopback, and calls again when its peer has been silent for 5 s."""
    options = f"latency={SRT_INPUT_LATENCY_MS}&conntimeo=500"
    subprocess.Popen(
        "setpriv --pdeathsig KILL srt-live-transmit -q".split()
        + [f"udp://127.0.0.1:{port}?rcvbuf=4000000"]
        + [f"srt://{with_port(host, port)}?{options}"],
        stderr=subprocess.DEVNULL,
    )


def _is_enough(lost: list[bytes], amount: str) -> bool:
    """A hidden loss takes a frame's start, and leaves the video's continuity counter in step."""
    if amount != "hidden":
        return len(lost) == int(amount)
    video = [packet for packet in packets_of(b"".join(lost)) if pid_of(packet) == VIDEO_PID]
    return len(video) % 16 == 0 and any(packet.startswith(FRAME_START) for packet in video)


def record_arrivals(recorder: Recorder, host: str) -> None:
    sock = stamped_socket(host, _MARK_PORT)
    while True:
        mark, at_us, _ = receive(sock)
        feed, sent_us = mark.decode().split()
        recorder.add(of_feed("arrived", feed), int(sent_us), at_us=at_us)


class InputLink:
    def __init__(self, plan: Plan, source: str, recorder: Recorder, start_s: float) -> None:
        self._source = source
        self._recorder = recorder
        self._start_s = start_s
        self._is_rtp = plan.input_of(source) == "rtp"
        self._sequence = itertools.count(2**16 - 5000)
        self._cuts = [f for f in plan.faults if f.do == "cut_input" and f.node == source]
        self._losses = [f for f in plan.faults if f.do == "lose_input" and f.node == source]
        self._lost: list[bytes] = []
        self._leg_faults = [f for f in plan.faults if f.do in ("lossy_legs", "cut_leg")]
        # Both sources lose the same datagrams, or one could lend the other what its legs lack.
        self._draw = random.Random(plan.seed)
        host, self._ports = plan.hosts[source], plan.input_ports(source)
        self._source_host = socket.getaddrinfo(host, 0)[0][4][0]
        if plan.input_of(source) == "srt":
            _start_srt_caller(host, self._ports[0])
            host = "127.0.0.1"
        family, *_, address = socket.getaddrinfo(host, 0, type=socket.SOCK_DGRAM)[0]
        self._host = address[0]
        self._socket = socket.socket(family, socket.SOCK_DGRAM)

    def send(self, datagram: bytes, at_s: float) -> None:
        rtp = struct.pack(
            ">BBHII", 0x80, 33, next(self._sequence) % 2**16, int(at_s * 90000) % 2**32, 1
        )
        if not self._loses(datagram, at_s) and not any(c.is_in_force(at_s) for c in self._cuts):
            for port in self._working_legs(at_s):
                with contextlib.suppress(OSError):
                    self._socket.sendto(rtp * self._is_rtp + datagram, (self._host, port))

    def mark(self, feed: str, sent_us: int) -> None:
        """Follows a frame's first datagram, to show when that reached the source's machine."""
        with contextlib.suppress(OSError):
            self._socket.sendto(f"{feed} {sent_us}".encode(), (self._source_host, _MARK_PORT))

    def lose_one(self) -> None:
        next(self._sequence)

    def _working_legs(self, at_s: float) -> list[int]:
        """Never none."""
        for fault in self._leg_faults:
            if fault.is_in_force(at_s) and len(self._ports) > 1:
                leg = int(fault.words[0]) if fault.words else int(self._draw.random() / _LEG_LOSS)
                return self._ports[:leg] + self._ports[leg + 1 :]
        return self._ports

    def _loses(self, datagram: bytes, at_s: float) -> bool:
        """A loss begins in the middle of a frame."""
        if not self._losses or at_s < self._losses[0].at_s:
            return False
        if not self._lost and datagram.startswith(FRAME_START):
            return False
        self._lost.append(datagram)
        if _is_enough(self._lost, self._losses[0].words[0]):
            began_s = self._losses.pop(0).at_s
            began_us = int((self._start_s + began_s) * 1e6)
            self._recorder.add("input_lost", self._source, at_s - began_s, at_us=began_us)
            self._lost = []
        return True
