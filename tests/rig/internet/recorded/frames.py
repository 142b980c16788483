"""Makes frames that bear their feed, their number and their length, and finds them again in a stream."""

import random
import struct
import zlib
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from ...ts import PACKET, PAT, PMT_PID, VIDEO_PID, pcr_field, stamp_field, table_packet
from ..probe import FPS

SLATE = 8  # The index that the slate's frames bear in place of a feed's.
_SOUND_PID = 0x201
_TAG_AT = 168
_KEYFRAME = bytes.fromhex("6742c01ed900a047fec8 00000001 68ce3c80 00000001 65")  # With its parameter sets.
_PMT = bytes([2, 0xB0, 23, 0, 1, 0xC1, 0, 0, 0xE1, 0, 0xF0, 0, 0x1B, 0xE1, 0, 0xF0, 0, 0x0F, 0xE2, 1, 0xF0, 0])


class Got(NamedTuple):
    """A frame at a receiver. `size` bytes of its `total` came, and `header` is its first datagram's, if that was RTP."""

    t: float
    index: int  # type: ignore[assignment]  # It hides the tuple's method.
    n: int
    crc: int
    size: int
    total: int
    header: bytes


class Muxer:
    """Makes frames with H.264's framing around random bytes, with sound and tables."""

    def __init__(self, index: int, mbps: float, first_pcr: int = 900_000) -> None:
        self._index, self._mbps, self._pcr = index, mbps, first_pcr
        self._draw = random.Random(index + first_pcr)
        self._counters: Counter[int] = Counter()
        self._pool = bytes(byte | 128 for byte in self._draw.randbytes(1 << 16))

    def _head(self, pid: int, start: int, field: int = 0x10) -> bytes:
        self._counters[pid] += 1
        return bytes([0x47, start << 6 | pid >> 8, pid & 255, field | self._counters[pid] & 15])

    def tables(self) -> bytes:
        self._counters[0] += 1
        return table_packet(0, self._counters[0], PAT) + table_packet(PMT_PID, self._counters[0], _PMT)

    def frame(self, n: int, is_key: bool) -> bytes:
        weight = 6 if is_key else self._draw.lognormvariate(-0.026, 0.23)
        count = max(2, int(self._mbps * 1e6 / 8 / (FPS + 5) / PACKET * weight))
        has_tables, has_sound = n % 6 == 5, n % 2 == 0
        pcr, self._pcr = self._pcr, self._pcr + 90000 // FPS
        stamp, size = stamp_field(2, pcr + 9000), count * 184 - 14
        first = self._head(VIDEO_PID, 1, 0x30) + b"\7" + pcr_field(pcr, is_key) + b"\0\0\1\xe0"
        first += struct.pack(">H", size if size < 65536 else 0) + b"\x84\x80\5" + stamp
        first += b"\0\0\0\1\x09\xf0\0\0\0\1" + (_KEYFRAME if is_key else b"\x41")
        total = (count + 2 * has_tables + has_sound) * PACKET
        parts = [first.ljust(_TAG_AT, b"\x99") + b"%1d%09d%09dK" % (self._index, n, total)]
        for k in range(count - 1):
            at = self._draw.randrange(65000)
            parts.append(self._head(VIDEO_PID, 0) + b"%09d%05d" % (n, k) + self._pool[at : at + 170])
        if has_sound:
            sound = b"\0\0\1\xc0\0\xb2\x84\x80\5" + stamp + self._pool[n % 60000 :][:184]
            parts.append(self._head(_SOUND_PID, 1) + sound[:184])
        return b"".join(parts) + (self.tables() if has_tables else b"")


class Cutter:
    """Cuts a stream where its pictures begin, and gives each frame to `take`."""

    def __init__(self, take: Callable[[Got], object]) -> None:
        self._take = take
        self._open: Got | None = None
        self._data, self._rest = bytearray(), b""

    def flush(self) -> None:
        if self._open:
            whole = self._data[: self._open.total]
            self._take(self._open._replace(crc=zlib.crc32(whole), size=len(whole)))
        self._open, self._data = None, bytearray()

    def add(self, now: float, data: bytes, header: bytes = b"") -> None:
        data = self._rest + data
        whole = len(data) // PACKET * PACKET
        data, self._rest = data[:whole], data[whole:]
        marks, at = data[1::PACKET], 0
        while at < len(marks):
            if marks[at] == 0x41:
                self.flush()
                tag = data[at * PACKET + _TAG_AT : (at + 1) * PACKET - 1]
                index, n, total = (int(tag[:1]), int(tag[1:10]), int(tag[10:])) if tag.isdigit() else (-1, -1, PACKET)
                self._open = Got(now, index, n, 0, 0, total, header)
            end = marks.find(b"\x41", at + 1)
            end = len(marks) if end < 0 else end
            if self._open:
                self._data += data[at * PACKET : end * PACKET]
                if len(self._data) >= self._open.total:
                    self.flush()
            at = end
