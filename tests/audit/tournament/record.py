"""Reads back what a run left. Times are true seconds since the encoders began."""

import contextlib
import json
import marshal
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

from .running import Event
from .stream import Cue, Frame

LATENCY_S = 1.2
FAULTS = ("kill", "restart", "pause", "cut", "thin", "input", "encoder", "answers", "upgrade")
Span = tuple[float, float]


class Sent(NamedTuple):
    frame: Frame  # Its time is when it was due to leave the encoder.
    late_s: float
    life: int
    cue: Cue | None


def _notes(path: Path) -> Iterator[Any]:
    # The last may be half written.
    with path.open("rb") as file, contextlib.suppress(EOFError, ValueError, TypeError):
        while True:
            yield marshal.load(file)


def is_within(at: float, spans: list[Span]) -> bool:
    return any(begin <= at <= end for begin, end in spans)


class Record:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        whole = json.loads((folder / "events.json").read_text())
        self.zero, self.plan, self.takers = whole["zero"], whole["plan"], whole["takers"]
        self.events: list[Event] = whole["events"]
        self.peak_mb: dict[str, float] = whole["peak_mb"]
        self.carried_late: float = whole["carried_late"]
        self.feeds, self.edges = list(self.plan["feeds"]), list(self.plan["edges"])
        self.damaged: str = self.of_kind("begin")[0]["damaged"]
        self.begins, self.ends = self.of_kind("end")[0]["span"]
        self.logs = {node: list(self._log(node, starts)) for node, starts in whole["starts"].items()}
        self.sent: dict[int, dict[int, Sent]] = {}  # By encoder and picture.
        for path in folder.glob("*.sent"):
            notes = (Sent(Frame(*frame), late, life, cue and Cue(*cue)) for frame, late, life, cue in _notes(path))
            self.sent[int(path.stem)] = {sent.frame.number: sent for sent in notes}
        # Both are by edge, kind and feed. A taker's receiver has its name as the kind.
        self.frames: dict[tuple[str, str, str], list[Frame]] = defaultdict(list)
        self.fetched: dict[tuple[str, str, str], list[Any]] = defaultdict(list)
        for edge in self.edges:
            for kind, feed, *rest in _notes(folder / f"{edge}.got"):
                if kind in ("playlist", "media", "sound"):
                    self.fetched[edge, kind, feed].append(rest)
                elif rest[0] < self.ends + 10:
                    self.frames[edge, kind, feed].append(Frame(*rest))

    def _log(self, node: str, starts: list[tuple[int, float]]) -> Iterator[Event]:
        text = (self.folder / f"{node}.log").read_bytes()
        ends = [size for size, _ in starts[1:]] + [len(text)]
        for (size, wrong_s), end in zip(starts, ends):
            for line in text[size:end].splitlines():
                try:
                    event = json.loads(line)
                    at = datetime.fromisoformat(event["time"]).timestamp() - wrong_s - self.zero
                    yield event | {"at": at}
                except ValueError:
                    yield {"event": "not JSON", "message": repr(line), "at": 0}

    def of_kind(self, *kinds: str) -> list[Event]:
        return [event for event in self.events if event["what"] in kinds]

    def commands(self, *verbs: str) -> list[Event]:
        return [event for event in self.of_kind("command") if event["words"][0] in verbs]

    def troubles(self, node: str, before: float, after: float) -> list[Span]:
        """When that node was itself the subject of a fault, with these margins."""
        return [(f["from"] - before, f["until"] + after) for f in self.of_kind(*FAULTS) if node in f["nodes"]]

    def faults_near(self, begin: float, end: float) -> list[Event]:
        return [fault for fault in self.of_kind(*FAULTS) if fault["from"] < end and fault["until"] > begin]

    def around(self, at: float) -> str:
        def words(fault: Event) -> str:
            detail = fault.get("disk") or fault.get("way") or fault.get("feed") or ""
            return f"{fault['what']} {'+'.join(fault['nodes'])} {detail} {fault['from']:.1f}-{fault['until']:.1f}"

        return f"[{', '.join(map(words, self.faults_near(at - 4, at + 0.1)))}]"

    def source_of(self, frame: Frame) -> Sent | None:
        return self.sent.get(frame.encoder, {}).get(frame.number)

    def pictures_of(self, feed: str) -> dict[int, Sent]:
        return self.sent[self.feeds.index(feed)]

    def site_of(self, edge: str, kind: str) -> str:
        return kind if kind in self.takers else str(self.plan["edges"][edge]["site"])
