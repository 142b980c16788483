"""Sets the oscillator and the date that native/clock.c shows a node."""

import mmap
import struct
import time
from pathlib import Path

from .native import preloading

_SLOT = struct.Struct("qqqqd")


def true_oscillator_ns() -> int:
    return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)


class WrongClock:
    """A process that is started with `environment` sees it. Call `boot` first."""

    def __init__(self, file: Path, library: Path) -> None:
        self.environment = {"LD_PRELOAD": preloading(library), "WRONG_CLOCK": str(file)}
        # All that it has had, each after the true date from which it held. The present one is last.
        self.date_offsets_us: list[tuple[int, int]] = []
        file.write_bytes(bytes(8 + 2 * _SLOT.size))
        with file.open("r+b") as opened:
            self._shared = mmap.mmap(opened.fileno(), 0)

    def boot(self, shown_ns: int, drift_ppm: float, date_offset_ns: int, uptime_s: int = 0) -> None:
        """`uptime_s` is how far ahead the node's time namespace is, if it has one."""
        self._true_ns, self._shown_ns = true_oscillator_ns(), shown_ns
        self._drift_ppm = drift_ppm
        self.date_offset_ns, self.uptime_s = date_offset_ns, uptime_s
        self.change()

    def change(self, step_ms: float = 0, jump_ms: float = 0, drift_ppm: float | None = None) -> None:
        """Steps the date, makes the oscillator jump, or gives it a new rate."""
        since_ns = true_oscillator_ns() - self._true_ns
        self._true_ns += since_ns
        self._shown_ns += since_ns + int(since_ns * self._drift_ppm / 1e6 + jump_ms * 1e6)
        self.date_offset_ns += int(step_ms * 1e6)
        if drift_ppm is not None:
            self._drift_ppm = drift_ppm
        self.date_offsets_us.append((time.time_ns() // 1000, self.date_offset_ns // 1000))
        spare = 1 - self._shared[0]
        oscillator = self._true_ns + self.uptime_s * 10**9, self._shown_ns
        date = time.time_ns(), self.date_offset_ns
        _SLOT.pack_into(self._shared, 8 + spare * _SLOT.size, *oscillator, *date, self._drift_ppm)
        self._shared[0] = spare
