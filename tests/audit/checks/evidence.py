"""Sorts the records into what was sent, what each edge did, and who was out of action when."""

import bisect
import itertools
import math
from dataclasses import dataclass, field
from typing import Any

from .. import true_time
from ..plan import HOST, LATENCY_MS, MAIN, SOURCES, STUDIO, Plan
from ..record import Entry
from ..studio import SENT

Event = dict[str, Any]
DEAF = ("cut_input", "lose_input", "unreachable", "freeze")  # A source in these may miss input.
_OF_ONE_FEED = {*SENT, "held_up", "arrived", "input_lost", "udp", "rtp", "health", "wall"}
_OF_HOSTS = ("control", "not_json")
_RIGHT_STARTS_S = 5.0  # A second to spread, and the 4 s that an edge may need.
STATUS_AGE_S = 0.5  # A right's times are reckoned from the date in a source's status.
RECOVERY_S = 2.0
SPLIT_STALL = "a stall in a split"
CONTROL_S = 5.5  # The docs say "within seconds", and "a random few seconds at most".
_SILENT_PROBES_S = 1.0
_SRT_GIVES_UP_S, _SRT_CALLS_S = 5.0, 1.0


@dataclass
class Output:
    index: int  # Among the frames sent; -1 if it is none of them.
    first_s: float
    last_s: float
    encoder: int = 0


@dataclass
class Life:
    """One run of one process."""

    node: str
    start_s: float
    end_s: float = math.inf
    played: list[Output] = field(default_factory=list)
    strange: list[Output] = field(default_factory=list)
    log: list[tuple[float, Event]] = field(default_factory=list)

    def events(self, name: str) -> list[tuple[float, Event]]:
        return [(at_s, event) for at_s, event in self.log if event["event"] == name]


@dataclass
class Outage:
    kind: str
    start_s: float
    end_s: float = math.inf
    resumed_s: float = math.inf  # It excuses no frame from then on.

    def overlaps(self, start_s: float, end_s: float) -> bool:
        return self.start_s < end_s and start_s < self.end_s


@dataclass
class Command:
    node: str
    at_s: float
    words: list[str]
    status: int
    text: str


def _of_feed(entries: list[Entry], feed: str) -> list[Entry]:
    """Copies of the entries that are about this feed, or about the whole machine."""
    chosen = []
    for tag, *fields in entries:
        kind, _, about = tag.partition("@")
        if kind == "log" and fields[1]["event"] not in _OF_HOSTS:
            about = fields[1].get("feed", feed)
        if (about or (MAIN if kind in _OF_ONE_FEED else feed)) == feed:
            chosen.append([kind, *fields])
    return chosen


class Evidence:
    """About the plan's one feed. Times are seconds of true time from the start of the run."""

    def __init__(self, plan: Plan, all_records: dict[str, list[Entry]]) -> None:
        self.plan = plan
        records = {name: _of_feed(entries, plan.feed) for name, entries in all_records.items()}
        self._records = records
        self._by_kinds: dict[tuple[str, ...], list[Entry]] = {}
        self.true_time_bounds_ms = [true_time.correct(entries) for entries in records.values()]
        self.start_us = start_us = self.entries(STUDIO, "start")[0][1]
        for entries in records.values():
            for entry in entries:
                entry[1] = (entry[1] - start_us) / 1e6
            entries.sort(key=lambda entry: float(entry[1]))
        self.captured_s: list[float] = [entry[1] for entry in self.entries(STUDIO, SENT[0])]
        # Two encoders send at the same moments, so their frames share indexes.
        self._sent = {
            digest: (index, encoder)
            for encoder, kind in enumerate(SENT)
            for index, entry in enumerate(self.entries(STUDIO, kind))
            for digest in entry[3:]
        }
        self._whole = {entry[3] for entry in self.entries(STUDIO, *SENT)}
        self._videos = {
            digest: entry[2]
            for machine in records
            for entry in self.entries(machine, "video")
            for digest in entry[3:]
        }
        self._sent_videos = {
            self._videos[digest]: frame
            for digest, frame in self._sent.items()
            if digest in self._videos and self._met_input_loss(frame[0])
        }
        self.splits = self._cuts("split")
        self.lives = {node: self._lives(node) for node in plan.nodes}
        starts = [start for life in self.edge_lives() for start in life.events("playing")]
        starts.sort(key=lambda start: start[0], reverse=True)
        self.epochs_begun_s = {event["epoch"]: at_s for at_s, event in starts}
        self.commands = sorted(
            (Command(node, *e[1:]) for node in plan.nodes for e in self.entries(node, "command")),
            key=lambda command: command.at_s,
        )
        self.outages = {node: self._outages(node) for node in plan.nodes}
        self.input_outages = [o for o in self.source_outages() if o.kind in DEAF]
        self.leads = {source: self._leads(source) for source in SOURCES}
        self.host_stalls = {machine: self._host_stalls(machine) for machine in plan.machines}
        self.latency_changes = [
            (c.at_s, (LATENCY_MS if c.words[1] == "default" else int(c.words[1][:-2])) / 1000)
            for c in self.commands
            if c.words[0] == "latency" and c.status == 0
        ]

    def entries(self, machine: str, *kinds: str) -> list[Entry]:
        if (key := (machine, *kinds)) not in self._by_kinds:
            self._by_kinds[key] = [e for e in self._records.get(machine, []) if e[0] in kinds]
        return self._by_kinds[key]

    def identify(self, digest: str, first_s: float, last_s: float, with_tables: bool) -> Output:
        is_known = digest in (self._whole if with_tables else self._sent)
        by_video = self._sent_videos.get(self._videos.get(digest), (-1, 0))
        index, encoder = self._sent[digest] if is_known else by_video
        return Output(index, first_s, last_s, encoder)

    def played(self, edge: str) -> list[Output]:
        return [output for life in self.lives[edge] for output in life.played]

    def host_had_stalled(self, machine: str, start_s: float, end_s: float) -> bool:
        """An edge watches a deadline from two processors, so one's stall explains nothing."""
        counts = [int(e[2]) for name in (HOST, machine) for e in self.entries(name, "processors")]
        stalls = sum(stall.overlaps(start_s, end_s) for stall in self.host_stalls[machine])
        return stalls >= min([2, *counts])

    def main_thread_note(self, node: str, start_s: float, end_s: float) -> str:
        """Tells a node that was busy from one that was given no processor."""
        samples = self.entries(node, "main_thread")
        during = [e[2:] for e in samples if e[1] < end_s and start_s < e[1] + e[2] / 1e6]
        if not during:
            return ""
        span_ms, ran_ms, waited_ms = (sum(column) // 1000 for column in zip(*during))
        return f" (of {span_ms} ms, its main thread ran {ran_ms} and waited {waited_ms})"

    def loses_disk(self, node: str, after_s: float, before_s: float) -> bool:
        kills = (f for f in self.plan.faults if f.do == "kill" and f.node == node)
        return any(after_s < kill.at_s < before_s and kill.words != ["kept"] for kill in kills)

    def spells_without_right(self) -> list[Outage]:
        """The guest's, to the second feed."""
        changes = [e for node in self.plan.nodes for e in self.entries(node, "right")]
        spells: list[Outage] = []
        for at_s, has_right in sorted((e[1] + e[3], e[2]) for e in changes):
            if has_right:
                spells[-1].end_s = at_s
            else:
                spells.append(Outage("no right", at_s))
        return spells

    def _met_input_loss(self, index: int) -> bool:
        """Only such a frame may lack audio or tables."""
        losses = [(e[1], e[1] + e[3]) for e in self.entries(STUDIO, "input_lost")]
        losses += [(f.at_s, f.at_s + f.for_s) for f in self.plan.faults if f.do == "cut_input"]
        return any(start_s - 0.05 < self.captured_s[index] < end_s for start_s, end_s in losses)

    def parent(self, node: str, at_s: float) -> str:
        """A source that has begun an epoch has none."""
        log = (event for life in self.lives[node] for when, event in life.log if when < at_s)
        moves = [event.get("name", "") for event in log if event["event"] in ("parent", "epoch")]
        return str(moves[-1]) if moves else ""

    def source_outages(self) -> list[Outage]:
        return [outage for source in SOURCES for outage in self.outages[source]]

    def edge_lives(self) -> list[Life]:
        return [life for edge in self.plan.edges for life in self.lives[edge]]

    def latencies(self, index: int) -> list[float]:
        """The latency of a frame; both, for one captured within 1.5 s of a change."""
        values = [LATENCY_MS / 1000, *(value for _, value in self.latency_changes)]
        times = [at_s for at_s, _ in self.latency_changes]
        at_s = self.captured_s[index]
        return values[bisect.bisect(times, at_s - 1.5) : bisect.bisect(times, at_s + 0.1) + 1]

    def feed_outages(self) -> list[Outage]:
        """When both sources were out."""
        overlaps = (
            Outage("both sources", max(a.start_s, b.start_s), min(a.end_s, b.end_s))
            for a, b in itertools.product(*(self.outages[source] for source in SOURCES))
        )
        return [outage for outage in overlaps if outage.start_s < outage.end_s]

    def _host_stalls(self, node: str) -> list[Outage]:
        stalls = self.entries(HOST, "host_stall") + self.entries(node, "host_stall")
        return [Outage("host", e[1], e[1] + e[2] / 1e6) for e in stalls]

    def _last_sign_of_life(self, node: str, restart_s: float) -> float:
        """A power cut leaves no entry, but the next boot begins a new record."""
        boot_s = max(e[1] for e in self.entries(node, "begin") if e[1] <= restart_s)
        return float(max(e[1] for e in self._records[node] if e[1] < boot_s))

    def _lives(self, node: str) -> list[Life]:
        lives: list[Life] = []
        for kind, at_s, *fields in self.entries(node, "up", "down", "udp", "log"):
            if kind == "up" and fields[0] == "process":
                if lives and lives[-1].end_s == math.inf:
                    lives[-1].end_s = self._last_sign_of_life(node, at_s)
                lives.append(Life(node, at_s))
            elif kind == "down" and fields[0] == "process":
                lives[-1].end_s = at_s
            elif kind == "log" and lives:
                lives[-1].log.append((at_s, fields[0]))
            elif kind == "udp":
                output = self.identify(fields[1], at_s, at_s + fields[0] / 1e6, with_tables=True)
                (lives[-1].played if output.index >= 0 else lives[-1].strange).append(output)
        return lives

    def _leads(self, source: str) -> list[Outage]:
        spells: list[Outage] = []
        for life in self.lives[source]:
            turns = [
                (at_s, e["event"]) for at_s, e in life.log if e["event"] in ("epoch", "standby")
            ]
            for (at_s, event), (next_s, _) in itertools.pairwise([*turns, (life.end_s, "")]):
                if event == "epoch" and spells and spells[-1].end_s == at_s:
                    spells[-1].end_s = next_s
                elif event == "epoch":
                    spells.append(Outage("lead", at_s, next_s))
        return spells

    def _cuts(self, what: str, node: str = "") -> list[Outage]:
        cuts: list[Outage] = []
        for kind, at_s, fault, nodes in self.entries(HOST, "cut", "mended"):
            if fault != what or (node and node not in nodes):
                continue
            if kind == "cut":
                cuts.append(Outage(what, at_s))
            else:
                next(cut for cut in cuts if cut.end_s == math.inf).end_s = at_s
        return cuts

    def _is_on_smaller_side(self, edge: str, split: Outage) -> bool:
        """Of the relays and edges that run as the split begins."""
        planned = [fault for fault in self.plan.faults if fault.do == "split"]
        side = min(planned, key=lambda fault: abs(fault.at_s - split.start_s)).words
        voters = {
            node
            for node in (*self.plan.relays, *self.plan.edges)
            if any(life.start_s <= split.start_s < life.end_s for life in self.lives[node])
        }
        # The side that is named has the first source, which wins a tie.
        return (edge in side) == (2 * len(voters.intersection(side)) < len(voters))

    def _stalls_on_smaller_sides(self, edge: str) -> list[Outage]:
        """Each from where it logged that its source lacks the lease, until it played again."""
        logged = [
            at_s
            for life in self.lives[edge]
            for at_s, event in life.events("stall")
            if event["cause"] == "the source lacks the lease"
        ]
        played_s = [output.first_s for output in self.played(edge)] + [math.inf]
        return [
            Outage(
                SPLIT_STALL,
                min(at_s - 0.5, split.end_s),
                split.end_s,
                played_s[bisect.bisect(played_s, at_s)],
            )
            for split in self.splits
            if self._is_on_smaller_side(edge, split)
            for at_s in logged
            if split.start_s < at_s < split.end_s + RECOVERY_S
        ]

    def _outages(self, node: str) -> list[Outage]:
        outages: list[Outage] = []
        for kind, at_s, what in self.entries(node, "down", "up"):
            if kind == "down":
                outages.append(Outage(what, at_s))
            elif outages and outages[-1].end_s == math.inf:
                outages[-1].end_s = at_s
        for what in ("isolate", "mute", "partition", "drop_large", "thin"):
            outages += self._cuts(what, node)
        if node == self.plan.guest:
            outages += [
                Outage(o.kind, o.start_s - STATUS_AGE_S, o.end_s + _RIGHT_STARTS_S - RECOVERY_S)
                for o in self.spells_without_right()
            ]
        if node in self.plan.edges:
            # A split may take an edge's parent, its standby and the leader at once.
            outages += [
                Outage("split", s.start_s, s.start_s + LATENCY_MS / 1000) for s in self.splits
            ]
            outages += self._stalls_on_smaller_sides(node)
        # On real machines, a pause, a partition or a power cut shows as unanswered probes.
        answers = [entry[1] for entry in self.entries(node, "probe")]
        outages += [
            Outage("unreachable", before, after)
            for before, after in itertools.pairwise(answers)
            if after - before > _SILENT_PROBES_S
        ]
        if node in SOURCES and self.plan.input_of(node) == "srt":
            outages += [
                Outage(
                    "cut_input", o.end_s, max(o.end_s, o.start_s + _SRT_GIVES_UP_S) + _SRT_CALLS_S
                )
                for o in outages
                if o.kind == "process"
                or (
                    o.kind in ("freeze", "unreachable")
                    and o.end_s - o.start_s > _SRT_GIVES_UP_S - 1
                )
            ]
        for _, at_s, source, for_s in self.entries(STUDIO, "input_lost"):
            if source == node:
                outages.append(Outage("lose_input", at_s, at_s + for_s))
        for fault in self.plan.faults:
            if fault.do == "cut_input" and fault.node == node:
                outages.append(Outage(fault.do, fault.at_s, fault.at_s + fault.for_s))
            elif fault.do == "revoke" and fault.words == [node]:
                outages.append(Outage("revoked", fault.at_s))
        return outages
