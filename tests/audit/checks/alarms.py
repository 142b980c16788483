"""A source's wall names what is wrong, soon, and nothing that is not.

Each look at the wall is held to what the decoders got around that moment. Between a fault and the
time by which it must show, either answer is right.
"""

import bisect
import itertools
from collections.abc import Iterator
from typing import Any

from ..plan import SOURCES
from .evidence import Evidence, Outage
from .verdict import Verdict

_DARK_SHOWS_S = 3.0  # "Within about 2 s".
_DEAD_LINE_SHOWS_S = 7.0  # "About four seconds", and then as long as any other news.
_DEAD_LEG_SHOWS_S = 2.0
_CLEARS_S = 5.0
_ON_ITS_WAY_S = 1.5
_STEADY_STEP_S = 0.03
_SENT_AWAY = ("revoked", "no right")
Wall = dict[str, Any]
Findings = Iterator[tuple[str, str, str]]  # The check, whom it is about, and what is wrong.


class _Truth:
    def __init__(self, evidence: Evidence) -> None:
        self._evidence = evidence
        self._played_s = {e: [o.first_s for o in evidence.played(e)] for e in evidence.plan.edges}
        self._pauses = {
            edge: [
                Outage("pause", before, after)
                for before, after in itertools.pairwise([-1e9, *times, 1e9])
                if after - before > _STEADY_STEP_S
            ]
            for edge, times in self._played_s.items()
        }
        turns = [c for c in evidence.commands if c.words[0] in ("off-air", "on-air")]
        self._off_air = [Outage("off air", a.at_s, b.at_s) for a, b in zip(turns[::2], turns[1::2])]

    def is_dark(self, edge: str, at_s: float) -> bool:
        times = self._played_s[edge]
        return bisect.bisect(times, at_s - _DARK_SHOWS_S) == bisect.bisect(times, at_s)

    def is_steady(self, edge: str, at_s: float) -> bool:
        is_paused = any(p.overlaps(at_s - _CLEARS_S, at_s + 1.5) for p in self._pauses[edge])
        return not is_paused and self.is_unharmed(edge, at_s)

    def is_unharmed(self, node: str, at_s: float) -> bool:
        outages = self._evidence.outages[node] + self._evidence.splits
        return not any(o.overlaps(at_s - _CLEARS_S, at_s) for o in outages)

    def is_off_air(self, at_s: float) -> bool:
        return any(o.overlaps(at_s - _DARK_SHOWS_S, at_s) for o in self._off_air)

    def is_input_on_its_way(self, at_s: float) -> bool:
        """The encoder is back, and its first frame is not due yet."""
        stops = (fault for fault in self._evidence.plan.faults if fault.do == "stop_encoder")
        return any(0 < at_s - stop.at_s - stop.for_s < _ON_ITS_WAY_S for stop in stops)

    def is_in(self, node: str, kinds: tuple[str, ...], since_s: float, at_s: float) -> bool:
        outages = self._evidence.outages[node]
        return any(o.kind in kinds and o.start_s < since_s and at_s < o.end_s for o in outages)

    def is_sent_away(self, edge: str, at_s: float) -> bool:
        outages = (o for o in self._evidence.outages[edge] if o.kind in _SENT_AWAY)
        return any(o.overlaps(at_s - _DARK_SHOWS_S, at_s) for o in outages)


def _sites(evidence: Evidence, truth: _Truth, wall: Wall, at_s: float) -> Findings:
    for site, hosts in evidence.plan.hosts_by_site().items():
        if not (shown := wall.get(f"site {site}")):
            if all(truth.is_steady(host, at_s) for host in hosts):
                yield "missed alarm", site, "plays, and is not on the wall"
            continue
        state, severity, delivering, _ = shown
        says = f"the wall says {state}, {severity}, {delivering} delivering"
        steady = sum(truth.is_steady(host, at_s) for host in hosts)
        dark = sum(truth.is_dark(host, at_s) for host in hosts)
        if truth.is_in(hosts[0], _SENT_AWAY, at_s - _DARK_SHOWS_S, at_s + _DARK_SHOWS_S):
            if state in ("silent", "stalled"):
                yield "false alarm", site, f"was sent away, and {says}"
        elif any(truth.is_sent_away(host, at_s) for host in hosts) or truth.is_off_air(at_s):
            continue
        elif (state, severity) == ("no_input", "warning") and truth.is_input_on_its_way(at_s):
            continue
        elif dark == len(hosts) and "error" not in (severity, wall["severity"]):
            yield "missed alarm", site, f"is dark, and {says}"
        elif dark and (delivering > len(hosts) - dark or wall["severity"] == "info"):
            yield "missed alarm", site, f"has {dark} dark of {len(hosts)}, and {says}"
        elif delivering < steady or (steady == len(hosts) and state != "live"):
            yield "false alarm", site, f"has {steady} playing steadily, and {says}"


def _nodes(evidence: Evidence, truth: _Truth, wall: Wall, at_s: float) -> Findings:
    for node in evidence.plan.relays + SOURCES:
        state = wall.get(f"node {node}")
        if state == "silent" and truth.is_unharmed(node, at_s):
            yield "false alarm", node, "is well, and the wall says silent"
        is_gone = truth.is_in(node, ("process", "isolate"), at_s - _DARK_SHOWS_S, at_s)
        if state == "live" and is_gone:
            yield "missed alarm", node, "is dead or cut off, and the wall says live"
    for edge in (edge for edge in evidence.plan.two_line_edges if truth.is_steady(edge, at_s)):
        for line, is_shown_dead in enumerate(wall.get(f"lines {edge}") or [False, False]):
            changes = [e for e in evidence.entries(edge, "line") if e[2] == line and e[1] < at_s]
            _, since_s, _, state = changes[-1] if changes else (0, 0, 0, "mended")
            if state == "dead" and not is_shown_dead and at_s > since_s + _DEAD_LINE_SHOWS_S:
                yield "missed alarm", edge, f"line {line} is dead, and the wall does not say so"
            if state == "mended" and is_shown_dead and at_s > since_s + _CLEARS_S:
                yield "false alarm", edge, f"line {line} works, and the wall says dead"


def _legs(evidence: Evidence, source: str, wall: Wall, at_s: float) -> Findings:
    for fault in (fault for fault in evidence.plan.faults if fault.do == "cut_leg"):
        is_due = fault.at_s + _DEAD_LEG_SHOWS_S < at_s < fault.at_s + fault.for_s
        if is_due and len(wall["legs"]) > 1 and not wall["legs"][int(fault.words[0])]:
            yield "missed alarm", source, "a leg is down, and the wall does not say so"


def check_wall(evidence: Evidence, verdict: Verdict) -> None:
    """Only of a source that can hear the others. A finding that lasts is told once."""
    truth = _Truth(evidence)
    severed = [f for f in evidence.plan.faults if f.do in ("sever", "partition")]
    looks = in_step = 0
    for source in SOURCES:
        wall: Wall = {}
        before: set[tuple[str, str, str]] = set()
        for _, at_s, changes in evidence.entries(source, "wall"):
            wall |= changes
            is_apart = any(f.at_s < at_s < f.at_s + f.for_s + _CLEARS_S for f in severed)
            is_running = evidence.plan.owed_from_s < at_s < evidence.plan.seconds
            found = set()
            if is_running and not is_apart and truth.is_unharmed(source, at_s):
                found = {*_sites(evidence, truth, wall, at_s), *_nodes(evidence, truth, wall, at_s)}
                found |= {*_legs(evidence, source, wall, at_s)}
                looks, in_step = looks + 1, in_step + bool(wall.get("in step"))
            for check, whom, what in sorted(found - before):
                verdict.breach(check, whom, at_s, f"{what} (at {source})")
            before = found
    verdict.figures["looks at the wall"] = f'{looks}, of which {in_step} said "in step"'
    if not looks:
        verdict.breach("record", "the sources", 0, "no wall was seen")
