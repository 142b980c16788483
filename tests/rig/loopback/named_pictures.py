"""A made-up stream whose pictures carry their names, an encoder for it, and a reader for what a site puts out."""

import heapq
import itertools
import random
import socket
import struct
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from ..threads import in_background
from ..ts import DATAGRAM, PACKET, PAT, PMT_PID, VIDEO_PID
from ..ts import packets, payload, pcr_field, pid, rtp_header, stamp_field, table_packet
from .decoders import Sink, datagrams

SLATE = 99  # The name of a slate's stream. Those from 90 on are slates too.
_SLATE_PICTURES = 100
_SOUND_PID = 0x101
_MARK = b"PICTURE:"


@dataclass
class Stream:
    """H.264 and sound in MPEG-TS. Each picture holds the stream's `name` and its own number."""

    name: int
    fps: int = 50
    group: int = 50
    size: int = 3000
    first_stamp: int = 126000
    sound: bool = True
    lengths: bool = True
    user_data: int = 0

    def __post_init__(self) -> None:
        self.made = 0
        self._counters: dict[int, int] = {}
        self._noise = random.Random(self.name)

    def _count(self, its_pid: int) -> int:
        self._counters[its_pid] = self._counters.get(its_pid, -1) + 1
        return self._counters[its_pid] & 15

    def tables(self) -> bytes:
        streams = bytes([0x1B, 0xE1, 0, 0xF0, 0]) + (bytes([0x0F, 0xE1, 1, 0xF0, 0]) if self.sound else b"")
        pmt = bytes([2, 0xB0, 13 + len(streams), 0, 1, 0xC1, 0, 0, 0xE1, 0, 0xF0, 0]) + streams
        return table_packet(0, self._count(0), PAT) + table_packet(PMT_PID, self._count(PMT_PID), pmt)

    def _pack(self, its_pid: int, pes: bytes, field: bytes = b"") -> bytes:
        out, flag = b"", 0x40
        while pes:
            room = 184 - (len(field) + 1 if field else 0)
            body, pes = pes[:room], pes[room:]
            spare = 184 - len(body)
            adaptation = (bytes([spare - 1]) + (field or b"\0").ljust(spare - 1, b"\xff"))[:spare] if spare else b""
            out += bytes([0x47, flag | its_pid >> 8, its_pid & 255, (0x30 if spare else 0x10) | self._count(its_pid)])
            out += adaptation + body
            flag, field = 0, b""
        return out

    def _filler(self, size: int) -> bytes:
        return self._noise.randbytes(size).replace(b"\0", b"\x55")

    def next_frame(self) -> bytes:
        """A picture, and what follows it up to the next. The first opens with the tables."""
        number, self.made = self.made, self.made + 1
        is_key, ticks = number % self.group == 0, self.first_stamp + round(number * 90000 / self.fps)
        units = b"\0\0\0\1\x09\xf0" + (b"\0\0\0\1\x67\x42\xc0\x1e\xda\x05\x07\xe4\0\0\0\1\x68\xce\x3c\x80" if is_key else b"")
        if self.user_data:
            units += b"\0\0\1\x06\x05" + bytes([self.user_data]) + self._filler(self.user_data) + b"\x80"
        units += b"\0\0\1\x65\x88" if is_key else b"\0\0\1\x41\x9a"
        size = int(self.size * self._noise.uniform(0.6, 1.4)) * (4 if is_key else 1)
        body = b"\x80\xc0\x0a" + stamp_field(3, ticks) + stamp_field(1, ticks) + units
        body += _MARK + b"%03d%07d" % (self.name, number) + self._filler(size)
        length = len(body) if self.lengths and len(body) < 65536 else 0
        field = pcr_field(ticks - 63000, is_key)
        frame = self.tables() if number == 0 else b""
        frame += self._pack(VIDEO_PID, b"\0\0\1\xe0" + struct.pack(">H", length) + body, field)
        if self.sound and number % 4 == 1:
            body = b"\x80\x80\x05" + stamp_field(2, ticks) + b"\xff\xf1" + self._filler(400)
            frame += self._pack(_SOUND_PID, b"\0\0\1\xc0" + struct.pack(">H", len(body)) + body)
        return frame + (self.tables() if self.made % 5 == 0 or self.made % self.group == 0 else b"")


def write_slate(file: str = "slate.ts", name: int = SLATE, pictures: int = _SLATE_PICTURES, **options: Any) -> None:
    stream = Stream(name, **options)
    Path(file).write_bytes(b"".join(stream.next_frame() for _ in range(pictures)))


class Leg:
    """A path from an encoder to a port. `delay`, `loss` and `is_cut` may be changed at any time."""

    def __init__(self, port: int, kind: str = "rtp", delay: float = 0) -> None:
        self.port, self.kind, self.delay, self.loss, self.is_cut = port, kind, delay, 0.0, False
        self.url, self.socket, self.last_due = f"{kind}://127.0.0.1:{port}", socket.socket(type=socket.SOCK_DGRAM), 0.0


class Encoder:
    """Sends its stream over each leg. `sent` has each picture's time and bytes, by stream and number."""

    sent: dict[tuple[int, int], tuple[float, bytes]] = {}

    def __init__(self, stream: Stream, *legs: Leg) -> None:
        self.stream, self.legs, self.is_stopped = stream, list(legs), False
        self._numbers, self._source = itertools.count(100), stream.name
        self._due: list[tuple[float, int, Leg, socket.socket, bytes]] = []
        self._order, self._chance = itertools.count(), random.Random(1)
        self._lock = threading.Lock()
        in_background(self._run)

    def restart(self, stream: Stream) -> None:
        with self._lock:
            self.stream, self._source, self._numbers = stream, stream.name, itertools.count(stream.name * 7001)
            for leg in self.legs:
                leg.socket = socket.socket(type=socket.SOCK_DGRAM)
            self.is_stopped = False

    def await_keyframe(self) -> None:
        """Returns just after the next one has been made."""
        group = (self.stream.made - 2) // self.stream.group
        while (self.stream.made - 2) // self.stream.group == group:
            time.sleep(0.005)

    def _encode(self, now: float) -> None:
        frame = self.stream.next_frame()
        number = self.stream.made - 1
        Encoder.sent[self.stream.name, number] = now, frame if number else frame[2 * PACKET :]
        for at in range(0, len(frame), DATAGRAM):
            header = rtp_header(next(self._numbers), self._source, now)
            for leg in self.legs:
                leg.last_due = max(leg.last_due, now + leg.delay)
                data = (header if leg.kind == "rtp" else b"") + frame[at : at + DATAGRAM]
                heapq.heappush(self._due, (leg.last_due, next(self._order), leg, leg.socket, data))

    def _run(self) -> None:
        next_picture = time.time()
        while True:
            if time.time() >= next_picture:
                with self._lock:
                    if not self.is_stopped:
                        self._encode(next_picture)
                next_picture += 1 / self.stream.fps
            while self._due and self._due[0][0] <= time.time():
                _, _, leg, sender, data = heapq.heappop(self._due)
                if not leg.is_cut and self._chance.random() >= leg.loss:
                    sender.sendto(data, ("127.0.0.1", leg.port))
            time.sleep(max(0, min(next_picture, self._due[0][0] if self._due else next_picture) - time.time()))


@dataclass
class Shown:
    """A picture at a site, with all that followed it up to the next."""

    at: float
    stream: int
    number: int
    data: bytes

    @property
    def delay(self) -> float:
        return self.at - Encoder.sent[self.stream, self.number][0]


def shown_at(sink: Sink) -> list[Shown]:
    """The pictures that came to it by RTP."""
    cuts: list[tuple[float, list[bytes]]] = []
    for at, datagram in zip(sink.times, datagrams(sink)):
        for packet in packets(datagram[12:]):
            if pid(packet) == VIDEO_PID and packet[1] & 0x40:
                cuts.append((at, []))
            if cuts:
                cuts[-1][1].append(packet)
    pictures = []
    for at, its_packets in cuts:
        name = b"".join(payload(packet) for packet in its_packets[:3]).partition(_MARK)[2]
        pictures.append(Shown(at, int(name[:3]), int(name[3:10]), b"".join(its_packets)))
    return pictures


def _follows(last: Shown, picture: Shown) -> bool:
    is_new_round = picture.stream >= 90 and (last.number, picture.number) == (_SLATE_PICTURES - 1, 0)
    return last.stream == picture.stream and (picture.number == last.number + 1 or is_new_round)


def stretches(pictures: Iterable[Shown]) -> list[list[Shown]]:
    """Runs of pictures that follow each other. A slate's rounds are one run."""
    runs: list[list[Shown]] = []
    for picture in pictures:
        if runs and _follows(runs[-1][-1], picture):
            runs[-1].append(picture)
        else:
            runs.append([picture])
    return runs
