"""An encoder's RTP with the FEC of SMPTE 2022-1."""

import struct
import time
from collections.abc import Callable

from .encoders import udp

# Each datagram's number, stamp and payload.
_Group = list[tuple[int, int, bytes]]


class FecEncoder:
    """Call it with each payload. `loses(n)` says whether the path drops the n-th media datagram."""

    def __init__(
        self,
        port: int = 5000,
        columns: int = 5,
        rows: int = 5,
        loses: Callable[[int], bool] = lambda _: False,
        first: int = 1000,
        with_rows: bool = True,
    ) -> None:
        self.media, self.to_columns, self.to_rows = (udp(port + step) for step in (0, 2, 4))
        self.columns, self.rows, self.with_rows = columns, rows, with_rows
        self.loses, self.first = loses, first
        self.count = self.lost = 0
        self._numbers = [0, 0]
        self._matrix: _Group = []
        self._waiting: list[bytes] = []

    def __call__(self, payload: bytes) -> None:
        number, stamp = (self.first + self.count) & 0xFFFF, int(time.time() * 90000) % 2**32
        if self.loses(self.count):
            self.lost += 1
        else:
            self.media(struct.pack(">BBHII", 0x80, 33, number, stamp, 7) + payload)
        if self._waiting and self.count % self.rows == 0:
            self.to_columns(self._waiting.pop(0))
        self.count += 1
        self._matrix.append((number, stamp, payload))
        if self.with_rows and len(self._matrix) % self.columns == 0:
            self.to_rows(self._parity(self._matrix[-self.columns :], 1))
        if len(self._matrix) == self.columns * self.rows:
            self._waiting += [self._parity(self._matrix[at :: self.columns], 0) for at in range(self.columns)]
            self._matrix = []

    def _parity(self, group: _Group, is_row: int) -> bytes:
        length = stamps = body = 0
        for _, stamp, payload in group:
            length, stamps, body = length ^ len(payload), stamps ^ stamp, body ^ int.from_bytes(payload, "little")
        self._numbers[is_row] += 1
        head = struct.pack(">BBHII", 0x80, 96, self._numbers[is_row] & 0xFFFF, group[0][1], 0)
        head += struct.pack(">HHB3xI", group[0][0], length, 0x80 | 33 * (len(group) % 2), stamps)
        head += struct.pack(">BBBx", 0x40 * is_row, 1 if is_row else self.columns, len(group))
        return head + body.to_bytes(max(len(payload) for *_, payload in group), "little")
