"""Sets the clocks that helpers/clock.c shows a node."""

import mmap
import random
import struct
import time
import uuid
from pathlib import Path

_SLOT = struct.Struct("qqqq")
_DAY_NS = 86400 * 10**9


class WrongClock:
    def __init__(self, path: Path, draw: random.Random) -> None:
        self.path = path
        self.boot_id_path = path.with_suffix(".boot-id")
        self.date_offsets_us: list[int] = []  # All that it has had, the present one last.
        self._draw = draw
        path.write_bytes(bytes(8 + 2 * _SLOT.size))
        with path.open("r+b") as file:
            self._shared = mmap.mmap(file.fileno(), 0)
        self.reboot()

    def reboot(self) -> None:
        """A new boot id and oscillator, and a date that is wrong by seconds or by up to a month."""
        self.boot_id_path.write_text(f"{uuid.uuid4()}\n")
        self._true_ns = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
        self._wrong_ns = self._draw.randrange(10**10, 30 * _DAY_NS)
        self._drift_ppb = self._draw.randint(-50_000, 50_000)
        reach_ns = self._draw.choice([2 * 10**9, 30 * _DAY_NS])
        self._date_offset_ns = self._draw.randint(-reach_ns, reach_ns)
        self._publish()

    def step_date(self, seconds: float) -> None:
        self._date_offset_ns += int(seconds * 1e9)
        self._publish()

    def set_drift(self, ppm: float) -> None:
        since_ns = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) - self._true_ns
        self._true_ns += since_ns
        self._wrong_ns += since_ns + since_ns * self._drift_ppb // 10**9
        self._drift_ppb = int(ppm * 1000)
        self._publish()

    def _publish(self) -> None:
        self.date_offsets_us.append(self._date_offset_ns // 1000)
        spare = 1 - self._shared[0]
        values = (self._true_ns, self._wrong_ns, self._drift_ppb, self._date_offset_ns)
        _SLOT.pack_into(self._shared, 8 + spare * _SLOT.size, *values)
        self._shared[0] = spare
