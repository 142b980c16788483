"""Reads back what a cluster's encoders, recorders and nodes wrote. Times are true seconds since the encoders began."""

import itertools
import json
import marshal
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

from ...logs import Event
from ...ts import DATAGRAM
from .frames import SLATE, Got


class Sent(NamedTuple):
    t: float
    crc: int
    size: int
    is_key: bool
    life: int


class Start(NamedTuple):
    """How long a node's log was when it started, and by how many seconds its date was wrong."""

    log_size: int
    date_offset_s: float


def _items(path: Path) -> Iterator[Any]:
    with open(path, "rb") as file:
        try:
            while True:
                yield marshal.load(file)
        except (EOFError, ValueError, TypeError):  # The last may be half written.
            return


class Record:
    def __init__(self, folder: Path, zero: float, feeds: list[str], sources: list[str], starts: dict[str, list[Start]]):
        self.zero, self.feeds, self.sources, self._starts = zero, feeds, sources, starts
        self.sent = {
            feed: {n: Sent(t - zero, *rest) for n, t, *rest in _items(folder / f"{feed}.enc")} for feed in feeds
        }
        self._logs = {path.stem: path.read_bytes() for path in folder.glob("*.log")}
        # By node, kind and feed.
        self.seen: dict[tuple[str, str, str], list[Any]] = defaultdict(list)
        for path in folder.glob("*.rec"):
            for kind, feed, t, *rest in _items(path):
                item = (t - zero, *rest)
                self.seen[path.stem, kind, feed].append(Got(*item) if kind in ("udp", "rtp", "ts") else item)

    def source_of(self, got: Got) -> Sent | None:
        """What the encoder sent under that frame's name."""
        return self.sent[self.feeds[got.index]].get(got.n) if 0 <= got.index < len(self.feeds) else None

    def name(self, got: Got) -> str:
        return "slate" if got.index == SLATE else self.feeds[got.index]

    def carried(self, edge: str, output: str, start: float, end: float, kind: str = "udp") -> Counter[str]:
        """By feed: how many of the frames captured in this time the decoder of that feed, or of the channel, got whole."""
        pairs = ((got, self.source_of(got)) for got in self.seen[edge, kind, output])
        return Counter(self.name(got) for got, sent in pairs if sent and sent.crc == got.crc and start <= sent.t < end)

    def log(self, node: str) -> list[Event]:
        """The node's log, with the true time `t` and the number of the `boot` added."""
        text, starts, events = self._logs[node], self._starts[node], []
        ends = [start.log_size for start in starts[1:]] + [len(text)]
        for boot, (start, end) in enumerate(zip(starts, ends)):
            for line in text[start.log_size : end].decode(errors="replace").splitlines():
                try:
                    event = json.loads(line)
                    date = datetime.fromisoformat(event["time"]).timestamp()
                except (ValueError, KeyError):
                    continue
                events.append(event | {"t": date - start.date_offset_s - self.zero, "boot": boot})
        return events


def rtp_steps(frames: Iterable[Got]) -> list[int]:
    """How far RTP numbers leapt between frames that left one right after the other."""

    def number(got: Got) -> int:
        return int.from_bytes(got.header[2:4], "big")

    def follows(a: Got, b: Got) -> bool:
        return b.n == a.n + 1 if a.index == b.index else b.t < a.t + 0.03

    steps = (number(b) - number(a) + -a.total // DATAGRAM for a, b in itertools.pairwise(frames) if follows(a, b))
    return [step % 65536 for step in steps if step % 65536]
