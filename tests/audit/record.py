"""A machine's record: a JSON line [kind, date in microseconds, ...] for all that it saw or did."""

import json
import lzma
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .plan import MAIN

VERSION = 3
Entry = list[Any]


def now_us() -> int:
    return time.time_ns() // 1000


def of_feed(kind: str, feed: str) -> str:
    return kind if feed == MAIN else f"{kind}@{feed}"


def sleep_until(date_s: float) -> None:
    time.sleep(max(0.0, date_s - time.time()))


class Recorder:
    """Writes line by line, so that a machine that dies leaves all but its last moment."""

    def __init__(self, folder: Path, machine: str, losses_s: Sequence[float] = ()) -> None:
        self._losses_s = losses_s
        folder.mkdir(parents=True, exist_ok=True)
        self._file = (folder / f"{machine}.{now_us()}.rec").open("xb", buffering=0)
        self.add("begin", VERSION, machine)

    def is_near_input_loss(self, at_us: int) -> bool:
        return any(-1 < at_us / 1e6 - loss_s < 4 for loss_s in self._losses_s)

    def add(self, kind: str, *fields: object, at_us: int | None = None) -> None:
        entry = [kind, at_us or now_us(), *fields]
        self._file.write(json.dumps(entry, separators=(",", ":")).encode() + b"\n")


def compress_records(folder: Path, machine: str) -> None:
    for path in folder.glob(f"{machine}.*.rec"):
        path.with_suffix(".rec.xz").write_bytes(lzma.compress(path.read_bytes()))
        path.unlink()


def read_records(folder: Path) -> dict[str, list[Entry]]:
    """Every machine's entries under a folder; one that booted twice has two `begin` entries."""
    machines: dict[str, list[Entry]] = {}
    for path in sorted([*folder.rglob("*.rec"), *folder.rglob("*.rec.xz")], key=lambda p: p.name):
        data = lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()
        entries = [json.loads(line) for line in data.split(b"\n")[:-1]]
        if not entries or entries[0][2] != VERSION:
            raise SystemExit(f"{path} is not a record of version {VERSION}")
        machines.setdefault(entries[0][3], []).extend(entries)
    return machines
