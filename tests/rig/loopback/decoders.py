"""A stand-in for a decoder, and ways to compare what it got with what was sent."""

import bisect
import contextlib
import socket
import time

from ..case import verdict
from ..sockets import SO_RCVBUFFORCE, receive_stamped, stamp_arrivals
from ..threads import in_background
from ..ts import PACKET, VIDEO_PID, Frames, frames, packets, pid, video_of


class Sink:
    """Keeps every byte, and when the kernel received each datagram."""

    def __init__(self, port: int, sock: socket.socket | None = None) -> None:
        self.data = bytearray()
        self.offsets: list[int] = []
        self.times: list[float] = []
        self.sock = sock or socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        # Only root may pass the host's limit.
        self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
        with contextlib.suppress(PermissionError):
            self.sock.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 24)
        stamp_arrivals(self.sock)
        if not sock:
            self.sock.bind(("127.0.0.1", port))
        in_background(self._run)

    def _run(self) -> None:
        while True:
            at, data = receive_stamped(self.sock)
            self.offsets.append(len(self.data))
            self.times.append(at)
            self.data += data

    def time_of(self, offset: int) -> float:
        return self.times[bisect.bisect_right(self.offsets, offset) - 1]

    def pictures_of(self, feed: Frames) -> list[tuple[int, float]]:
        """The number in the feed and the time of each picture that began to come, in order."""
        numbers = {frame[:PACKET]: n for n, (_, frame) in enumerate(feed)}
        return [
            (numbers[packet], self.time_of(n * PACKET))
            for n, packet in enumerate(packets(bytes(self.data)))
            if packet in numbers and pid(packet) == VIDEO_PID
        ]

    def order_of(self, feed: Frames) -> list[int]:
        return [number for number, _ in self.pictures_of(feed)]


def sink_at(address: str, port: int) -> Sink:
    sock = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET, socket.SOCK_DGRAM)
    sock.bind((address, port))
    return Sink(port, sock)


def datagrams(sink: Sink) -> list[bytes]:
    # The sink may be taking one in meanwhile.
    data = bytes(sink.data)
    offsets = [offset for offset in sink.offsets if offset < len(data)]
    return [data[begin:end] for begin, end in zip(offsets, [*offsets[1:], len(data)])]


def rtp_leaps(sink: Sink) -> list[int]:
    """The steps of its RTP numbers that are not 1."""
    numbers = [int.from_bytes(each[2:4], "big") for each in datagrams(sink) if each]
    return [step for a, b in zip(numbers, numbers[1:]) if (step := (b - a + 32768) % 65536 - 32768) != 1]


class Result:
    """`missing` has the indexes of frames, and `foreign` counts bytes that are in no whole frame."""

    def __init__(self, sent: Frames, sink: Sink) -> None:
        self.sent, self.foreign = len(sent), 0
        self.missing: list[int] = []
        self.delays: dict[int, float] = {}  # In ms.
        data, at = bytes(sink.data), 0
        for index, (sent_at, frame) in enumerate(sent):
            found = data.find(frame, at)
            if found < 0:
                self.missing.append(index)
                continue
            self.foreign += found - at
            self.delays[index] = (sink.time_of(found) - sent_at) * 1000
            at = found + len(frame)
        self.foreign += len(data) - at

    def __str__(self) -> str:
        ms = sorted(self.delays.values()) or [0]
        return (
            f"{len(self.missing)} of {self.sent} frames missing, {self.foreign} foreign bytes, "
            f"delay {ms[0]:.0f}/{ms[len(ms) // 2]:.0f}/{ms[-1]:.0f} ms (min/median/max)"
        )


def gets(seconds: float, *sinks: Sink) -> list[int]:
    """The bytes that each decoder gets in this time."""
    before = [len(sink.data) for sink in sinks]
    time.sleep(seconds)
    return [len(sink.data) - had for sink, had in zip(sinks, before)]


def playing(*sinks: Sink) -> None:
    """Waits until each of these decoders gets the feed."""
    if not any(all(gets(0.25, *sinks)) for _ in range(80)):
        verdict(False, "could not judge: the sites did not play at first")


def _sent_between(sent: Frames, begins: float, ends: float) -> list[bytes]:
    return [frame for at, frame in list(sent) if begins <= at < ends]


def got(sent: Frames, data: bytes, begins: float, ends: float) -> tuple[int, int]:
    """How many of the frames that were sent in that span are in `data`, and how many were sent."""
    data, owed = bytes(data), _sent_between(sent, begins, ends)
    return sum(frame in data for frame in owed), len(owed)


def lacks(sent: Frames, sink: Sink, begins: float, ends: float) -> int:
    """How many of the frames that were sent in that span the decoder did not get."""
    had, owed = got(sent, sink.data, begins, ends)
    return owed - had


def got_frames(sent: Frames, sink: Sink, begins: float, ends: float) -> tuple[int, int]:
    """As `got`, but nothing else may lie between a frame and the next picture."""
    came = {frame for _, frame in frames(bytes(sink.data))}
    owed = _sent_between(sent, begins, ends)
    return sum(frame in came for frame in owed), len(owed)


def got_pictures(sent: Frames, sink: Sink, begins: float, ends: float) -> tuple[int, int]:
    """As `got`, but a frame counts if its video is whole."""
    came = {video_of(frame) for _, frame in frames(bytes(sink.data))}
    owed = _sent_between(sent, begins, ends)
    return sum(video_of(frame) in came for frame in owed), len(owed)


def lacking_pictures(feed: Frames, data: bytes) -> list[int]:
    """The indexes of the frames whose video is not whole in `data`. Packets with only a PCR do not count."""

    def carried(stream: bytes) -> bytes:
        return b"".join(packet for packet in packets(video_of(stream)) if packet[3] & 0x10)

    came = carried(bytes(data))
    return [index for index, (_, frame) in enumerate(feed) if carried(frame) not in came]
