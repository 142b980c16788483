"""A host broadcaster's stream, in which every picture and every piece of sound names itself."""

import random
import struct
import zlib
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from tests.rig import ts
from tests.rig.ts import PACKET, PMT_PID, VIDEO_PID

FPS = 60
LANGUAGES = ("eng", "fra", "spa")
SOUND_PIDS = (0x201, 0x202, 0x203)
CUE_PID = 0x2F4
TABLE_PIDS = (0, PMT_PID)
NULL_PID = 0x1FFF
_TICKS = 90000 // FPS
_CUE_EVERY = 47
_SWAP_EVERY = 20 * FPS
_TAG_AT = 168
_KEYFRAME = bytes.fromhex("6742c01ed900a047fec8 00000001 68ce3c80 00000001 65")
_CAPTION = b"\0\0\1\6\4\x0e\xb5\x00\x31GA94\x03\x41\xff\xfc\x94\x20\xff\x80"
_ADTS = bytes.fromhex("fff14c80155ffc")  # 170 bytes of AAC at 48 kHz.
# A packet that is not video: its PID, its CRC, and the language that it says it has.
Other = tuple[int, int, str]


class Cue(NamedTuple):
    section: bytes
    attribute: str  # Empty for a heartbeat.
    picture: int  # The one at which it takes effect.
    seconds: float | None


class Frame(NamedTuple):
    """As it was sent or received. `encoder` is -1 for bytes that begin with no picture of ours."""

    at: float
    encoder: int
    number: int
    video_crc: int
    others: tuple[Other, ...]
    rtp: bytes = b""


def others_in(data: bytes) -> tuple[Other, ...]:
    """A packet with its error flag set is passed on as it is, and no decoder reads it."""

    def describe(packet: bytes) -> Other:
        language = packet[-3:].decode("latin-1") if ts.pid(packet) in SOUND_PIDS else ""
        return ts.pid(packet), zlib.crc32(packet), language

    return tuple(describe(packet) for packet in ts.packets(data) if not packet[1] & 0x80)


def read_frame(at: float, data: bytes, rtp: bytes = b"") -> Frame:
    tag = data[_TAG_AT : PACKET - 1]
    if data[1:3] != b"\x41\0" or not tag.isdigit():
        return Frame(at, -1, -1, 0, others_in(data[: 50 * PACKET]), rtp)
    end = int(tag[12:]) * PACKET
    others = others_in(data[end : end + 500 * PACKET])
    return Frame(at, int(tag[:3]), int(tag[3:12]), zlib.crc32(data[:end]), others, rtp)


class Cutter:
    """Gives `take` all the bytes from the start of each picture to that of the next."""

    def __init__(self, take: Callable[[Frame], object]) -> None:
        self._take = take
        self._data, self._rest = bytearray(), b""
        self._at, self._rtp = 0.0, b""

    def flush(self) -> None:
        if self._data:
            self._take(read_frame(self._at, bytes(self._data), self._rtp))
        self._data = bytearray()

    def add(self, at: float, data: bytes, rtp: bytes = b"") -> None:
        data = self._rest + data
        whole = len(data) - len(data) % PACKET
        self._rest, marks, place = data[whole:], data[1:whole:PACKET], 0
        while place < len(marks):
            if marks[place] == 0x41:
                self.flush()
            if not self._data:
                self._at, self._rtp = at, rtp
            end = found if (found := marks.find(0x41, place + 1)) > 0 else len(marks)
            self._data += data[place * PACKET : end * PACKET]
            place = end


class Muxer:
    """The stamps wrap 40 s in. With `swaps`, two languages change PIDs every 20 s."""

    def __init__(self, encoder: int, mbps: float, life: int, swaps: bool) -> None:
        self._encoder, self._mbps, self._swaps = encoder, mbps, swaps
        self._draw = random.Random(f"{encoder} {life}")
        self._first_ticks = self._draw.randrange(2**33) if life else 2**33 - 40 * 90000
        self._first_ticks += encoder // 100 * 2**31
        self._counters: Counter[int] = Counter()
        self._pool = bytes(byte | 128 for byte in self._draw.randbytes(1 << 16))
        self._version = 0

    def _head(self, pid: int, start: int, field: int = 0x10) -> bytes:
        self._counters[pid] += 1
        return bytes([0x47, start << 6 | pid >> 8, pid & 255, field | self._counters[pid] & 15])

    def section(self, pid: int, body: bytes) -> bytes:
        """Adds the CRC, and takes as many packets as it needs."""
        data = b"\0" + body + ts.crc(body)
        pieces = (self._head(pid, at == 0) + data[at : at + 184] for at in range(0, len(data), 184))
        return b"".join(piece.ljust(PACKET, b"\xff") for piece in pieces)

    def _sound_pids(self) -> list[int]:
        first, second, third = SOUND_PIDS
        return [first, third, second] if self._version % 2 else [first, second, third]

    def program_map(self) -> bytes:
        body = bytes([0, 1, 0xC1 | self._version % 32 << 1, 0, 0, 0xE1, 0, 0xF0, 6]) + b"\5\4CUEI"
        body += struct.pack(">BHH", 0x1B, 0xE000 | VIDEO_PID, 0xF000)
        for pid, language in zip(self._sound_pids(), LANGUAGES):
            body += struct.pack(">BHHBB4s", 0x0F, 0xE000 | pid, 0xF006, 10, 4, language.encode())
        body += struct.pack(">BHH", 0x86, 0xE000 | CUE_PID, 0xF000)
        return bytes([2, 0xB0, len(body) + 4]) + body

    def tables(self) -> bytes:
        return self.section(0, ts.PAT) + self.section(PMT_PID, self.program_map())

    def _shown_at(self, number: int) -> int:
        return (self._first_ticks + number * _TICKS + 9000) % 2**33

    def cue(self, number: int) -> Cue:
        """Its section lacks the CRC. One kind takes two packets."""
        kind = self._draw.randrange(7)
        picture = number + self._draw.choice([0, 30, 120, 600])
        adjustment = self._draw.choice([0, self._draw.randrange(2**33)])
        when = (0xFE << 32 | (self._shown_at(picture) - adjustment) % 2**33).to_bytes(5)
        seconds = self._draw.choice([0.5, 2.002, 30])
        length = round(seconds * 90000)
        event = struct.pack(">IB", number, 0x7F)

        def signal(turn: int, name: bytes) -> bytes:
            body = b"CUEI" + event + b"\xff" + length.to_bytes(5)
            body += bytes([9, len(name)]) + name + bytes([turn, 0, 0])
            return bytes([2, len(body)]) + body

        out = event + b"\xef" + when + (0xFE << 32 | length).to_bytes(5) + b"\0\1\0\0"
        command, body, descriptors, attribute = (
            (5, out, b"", "OUT"),
            (5, event + b"\x4f" + when + b"\0\1\0\0", b"", "IN"),
            (5, event + b"\xdf\0\1\0\0", b"", "OUT"),
            (6, when, signal(0x34, b"advert"), "OUT"),
            (6, when, signal(0x35, b"a" * 200), "IN"),
            (6, when, signal(0x10, b"programme"), "CMD"),
            (0, b"", b"", ""),
        )[kind]
        section = b"\0" + adjustment.to_bytes(5) + bytes([0, 0xFF, 0xF0, len(body), command]) + body
        section += len(descriptors).to_bytes(2) + descriptors
        section = b"\xfc" + (0x3000 | len(section) + 4).to_bytes(2) + section
        named = number if kind == 2 else picture
        return Cue(section, attribute, named, None if kind in (1, 2) else seconds)

    def frame(self, number: int, is_key: bool) -> tuple[bytes, Cue | None]:
        weight = 6 if is_key else self._draw.lognormvariate(-0.026, 0.23)
        count = max(2, int((self._mbps - 0.2) * 1e6 / 8 / (FPS + 5) / PACKET * weight))
        shown = self._shown_at(number)
        stamp, size = ts.stamp_field(2, shown), count * 184 - 14
        first = self._head(VIDEO_PID, 1, 0x30) + b"\7" + ts.pcr_field(shown - 9000, is_key)
        first += b"\0\0\1\xe0" + struct.pack(">H", size if size < 65536 else 0) + b"\x84\x80\5"
        first += stamp + b"\0\0\0\1\x09\xf0" + _CAPTION + b"\0\0\0\1"
        first += _KEYFRAME if is_key else b"\x41"
        parts = [first.ljust(_TAG_AT, b"\x99") + b"%03d%09d%07dK" % (self._encoder, number, count)]
        at = self._draw.randrange(60000)
        for place in range(count - 1):
            parts += self._head(VIDEO_PID, 0), self._pool[at + place : at + place + 184]
        if number % 6 == 5:
            self._version = number // _SWAP_EVERY * self._swaps
            parts.append(self.tables())
        for pid, language in zip(self._sound_pids(), LANGUAGES) if number % 2 else ():
            parts += self._head(pid, 1), b"\0\0\1\xc0\0\xb2\x84\x80\5", stamp, _ADTS
            parts += self._pool[at : at + 151], b"%09d" % number, language.encode()
        cue = self.cue(number) if number % _CUE_EVERY == 0 else None
        if cue:
            parts.append(self.section(CUE_PID, cue.section))
            cue = cue._replace(section=cue.section + ts.crc(cue.section))
        return b"".join(parts), cue
