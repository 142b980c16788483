"""A transport stream shaped like H.264 with audio, in which no two frames are alike."""

import random
import struct
from collections import Counter

from .frames import PMT_PID, VIDEO_PID

FPS = 60
SECRET = "audit-in-the-clear"  # In every frame; never to be seen between two nodes.
_AUDIO_PID = 0x101
_KEYFRAME_EVERY = 60
_KEYFRAME_WEIGHT = 6
_DELIMITER = bytes.fromhex("0000000109f0")
_PARAMETER_SETS = bytes.fromhex(
    "000000016742c02ada01e0089f9610000003001000000780f1832a0000000168ce0fc8"
)
_IDR_SLICE = bytes.fromhex("0000016588")
_P_SLICE = bytes.fromhex("000001419a")
_NO_START_CODES = bytes([1, *range(1, 256)])


def _section(table_id: int, body: bytes) -> bytes:
    section = struct.pack(">BHHBBB", table_id, 0xB000 | len(body) + 9, 1, 0xC1, 0, 0) + body
    crc = 0xFFFFFFFF
    for byte in section:
        crc ^= byte << 24
        for _ in range(8):
            crc = (crc << 1 ^ (0x04C11DB7 if crc >> 31 else 0)) & 0xFFFFFFFF
    return (b"\0" + section + crc.to_bytes(4)).ljust(184, b"\xff")


_PAT = _section(0, struct.pack(">HH", 1, 0xE000 | PMT_PID))
_PMT = _section(
    2,
    struct.pack(">HH", 0xE000 | VIDEO_PID, 0xF000)
    + struct.pack(">BHH", 0x1B, 0xE000 | VIDEO_PID, 0xF000)
    + struct.pack(">BHH", 0x0F, 0xE000 | _AUDIO_PID, 0xF000),
)


def _pes(stream_id: int, ticks: int, payload: bytes) -> bytes:
    pts = 0x21 << 32 | (ticks >> 30 & 7) << 33 | (ticks >> 15 & 0x7FFF) << 17 | 1 << 16
    pts |= (ticks & 0x7FFF) << 1 | 1
    length = 0 if stream_id == 0xE0 else len(payload) + 8
    return (
        struct.pack(">3sBHBBB", b"\0\0\1", stream_id, length, 0x80, 0x80, 5)
        + pts.to_bytes(5)
        + payload
    )


class GeneratedStream:
    """Encoders differ in their pictures, their time stamps and the places of their keyframes."""

    def __init__(self, seed: int, mbps: float, encoder: int) -> None:
        self._random = random.Random(f"{seed} {encoder}")
        self._key_phase = encoder * self._random.randrange(1, _KEYFRAME_EVERY)
        self._counters: Counter[int] = Counter()
        shares = _KEYFRAME_EVERY - 1 + _KEYFRAME_WEIGHT
        self._usual_size = mbps * 1e6 / 8 / FPS * _KEYFRAME_EVERY / shares * 0.92
        # The 33-bit time stamps wrap 30 s in.
        self._first_ticks = 2**33 - 30 * 90000 + encoder * self._random.randrange(2**33)

    def is_key(self, number: int) -> bool:
        return number % _KEYFRAME_EVERY == self._key_phase

    def frame(self, number: int) -> bytes:
        is_key = self.is_key(number)
        ticks = (self._first_ticks + number * 90000 // FPS) % 2**33
        weight = _KEYFRAME_WEIGHT if is_key else self._random.lognormvariate(0, 0.3)
        picture = _DELIMITER + (_PARAMETER_SETS + _IDR_SLICE if is_key else _P_SLICE)
        picture += SECRET.encode() + self._noise(int(self._usual_size * weight))
        pcr = ((ticks - 9000) % 2**33) << 15 | 0x7E00
        adaptation = bytes([0x50 if is_key else 0x10]) + pcr.to_bytes(6)
        frame = self._packets(VIDEO_PID, _pes(0xE0, ticks, picture), adaptation)
        frame += self._packets(_AUDIO_PID, _pes(0xC0, ticks, self._noise(260)))
        if number % 6 == 5:
            frame += self._packets(0, _PAT) + self._packets(PMT_PID, _PMT)
        return frame

    def _noise(self, size: int) -> bytes:
        return self._random.randbytes(size).translate(_NO_START_CODES)

    def _packets(self, pid: int, payload: bytes, adaptation: bytes = b"") -> bytes:
        packets = bytearray()
        at = 0
        while at < len(payload):
            chunk = payload[at : at + (183 - len(adaptation) if adaptation else 184)]
            spare = 184 - len(chunk)
            flags = (0x30 if spare else 0x10) | self._counters[pid] % 16
            packets += struct.pack(">BHB", 0x47, (0 if at else 0x4000) | pid, flags)
            if spare:
                packets += (bytes([spare - 1]) + (adaptation or b"\0")).ljust(spare, b"\xff")[
                    :spare
                ]
            packets += chunk
            self._counters[pid] += 1
            at += len(chunk)
            adaptation = b""
        return bytes(packets)
