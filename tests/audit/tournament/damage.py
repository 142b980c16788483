"""Harms a feed's input, in one way after another."""

import random

from tests.rig import ts
from tests.rig.ts import PACKET, PMT_PID

from .stream import CUE_PID, FPS, Muxer

# These leave a mark, so no picture may play harmed.
MARKED = ("lose", "flag", "repeat", "reorder")
UNMARKED = ("bits", "headers", "tables", "languages", "cues", "stamps", "noise", "cut", "endless")
_TURN = 2 * FPS
FIRST, LAST = 10 * FPS, 10 * FPS + _TURN * (len(MARKED) + 3 * len(UNMARKED))
MARKED_UNTIL = FIRST + _TURN * len(MARKED)


class Damage:
    def __init__(self, seed: int) -> None:
        self._draw = random.Random(seed)
        self._kinds = [*MARKED, *self._draw.sample(3 * UNMARKED, 3 * len(UNMARKED))]

    def _kind(self, number: int) -> str:
        return self._kinds[(number - FIRST) // _TURN] if FIRST <= number < LAST else ""

    def _changed(self, data: bytes, keep: int) -> bytes:
        changed = bytearray(data)
        for _ in range(self._draw.randint(1, 4)):
            value = self._draw.choice([0, 1, 0x7F, 0xFF, self._draw.randrange(256)])
            changed[self._draw.randrange(keep, len(data))] = value
        return bytes(changed)

    def of_frame(self, number: int, frame: bytes, muxer: Muxer) -> bytes:
        """Tables and cues get a right CRC, so that they are read."""
        kind, draw = self._kind(number), self._draw
        place = draw.randrange(len(frame) // PACKET) * PACKET
        if kind == "flag" and draw.random() < 0.2:
            flagged = bytes([0x47, 0x80 | draw.randrange(128)]) + draw.randbytes(PACKET - 2)
            return frame[:place] + flagged + frame[place + PACKET :]
        if kind == "bits":
            return self._changed(frame[:PACKET], 4) + self._changed(frame[PACKET:], 0)
        if kind == "headers":
            return b"".join(self._changed(p[:12], 1) + p[12:] if draw.random() < 0.1 else p for p in ts.packets(frame))
        if kind == "tables":
            return frame + muxer.section(PMT_PID, self._changed(muxer.program_map(), 3))
        if kind == "languages":
            odd = draw.choice([b'",X', b"\n#E", b"../", b"\0\0\0", b"\xff\xfe\xfd", b"eng", b"%2f"])
            tables = muxer.program_map().replace(b"fra", odd)
            tables = tables[:5] + bytes([0xC1 | number // 30 % 32 << 1]) + tables[6:]
            kept = (packet for packet in ts.packets(frame) if ts.pid(packet) != PMT_PID)
            return b"".join(kept) + muxer.section(PMT_PID, tables)
        if kind == "cues":
            cues = (self._changed(muxer.cue(number).section, 3) for _ in range(draw.choice([1, 20])))
            return frame + b"".join(muxer.section(CUE_PID, cue) for cue in cues)
        if kind == "stamps" and draw.random() < 0.2:
            return frame[:21] + ts.stamp_field(2, draw.randrange(2**33)) + frame[26:]
        if kind == "noise":
            return b"".join(b"\x47" + draw.randbytes(PACKET - 1) for _ in range(90))
        if kind == "endless":
            counted = (b"\x47\1\0" + bytes([0x10 | count % 16]) + frame[192:376] for count in range(480))
            return b"".join(counted)
        return frame

    def of_datagrams(self, number: int, datagrams: list[bytes]) -> list[bytes]:
        kind, draw = self._kind(number), self._draw
        place = draw.randrange(len(datagrams))
        before, one, after = datagrams[:place], datagrams[place], datagrams[place + 1 :]
        harmed = {
            "lose": before + after,
            "repeat": [*datagrams, one],
            "reorder": [*before, *after, one],
            "cut": [*before, one[: draw.randrange(len(one))], *after],
        }
        return harmed.get(kind, datagrams) if draw.random() < 0.2 else datagrams
