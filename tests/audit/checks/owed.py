"""Which frames each edge owes, and which of those it missed."""

import bisect
import itertools
from collections import Counter
from dataclasses import dataclass

from .evidence import RECOVERY_S, SPLIT_STALL, Evidence, Outage, Output
from .names import gap_causes

HOST_CAUSE = "this host woke too late"
_UNSEEN_STALL = "said that its host woke too late, which our timer did not see"


@dataclass
class Account:
    owed: dict[int, float]  # The deadline of each frame.
    missed: dict[int, str]  # The logged cause of each; HOST_CAUSE only if our timer agrees.
    cut_overs: list[tuple[Output, Output]]  # The last frame of one encoder, the first of the other.
    lost_in_splits: int  # Not played, and excused by nothing but a logged stall on a smaller side.


def _skipped_for_latency(evidence: Evidence) -> set[int]:
    """A shorter latency skips as many frames as it must, the same ones at most edges.

    An edge that lacked the frames before the change has room to play some of them.
    """
    copies = Counter(output.index for life in evidence.edge_lives() for output in life.played)
    played = {index for index, count in copies.items() if count > len(evidence.plan.edges) / 2}
    skipped: set[int] = set()
    for index in range(len(evidence.captured_s)):
        latencies = evidence.latencies(index)
        if index not in played and index - 1 in played and latencies[0] > latencies[-1]:
            end_s = evidence.captured_s[index] + latencies[0] - latencies[-1] + 0.02
            skipped.update(range(index, bisect.bisect(evidence.captured_s, end_s)))
    return skipped - played


def _deadlines_owed(evidence: Evidence) -> dict[int, float]:
    """Of the frames that every connected edge owes."""
    feed_outages, skipped = evidence.feed_outages(), _skipped_for_latency(evidence)
    deadlines = {}
    for index, at_s in enumerate(evidence.captured_s):
        deadline_s = at_s + max(evidence.latencies(index))
        had_source = not any(
            o.start_s < deadline_s and at_s < o.end_s + RECOVERY_S for o in feed_outages
        )
        if (
            had_source
            and index not in skipped
            and evidence.plan.owed_from_s < deadline_s < evidence.plan.seconds - 1
        ):
            deadlines[index] = deadline_s
    return deadlines


def is_excused(outages: list[Outage], deadline_s: float) -> bool:
    return any(
        o.start_s - 0.06 < deadline_s < min(o.end_s + RECOVERY_S, o.resumed_s) for o in outages
    )


def _cut_overs(
    evidence: Evidence, edge: str, owed: dict[int, float]
) -> list[tuple[Output, Output]]:
    reasons = evidence.source_outages() + evidence.splits
    return [
        (before, after)
        for life in evidence.lives[edge]
        for before, after in itertools.pairwise(life.played)
        if before.encoder != after.encoder
        and all(index in owed for index in range(before.index, after.index + 1))
        and any(reason.overlaps(before.first_s - 3, after.first_s) for reason in reasons)
    ]


def accounts(evidence: Evidence) -> dict[str, Account]:
    deadlines = _deadlines_owed(evidence)
    result = {}
    for edge in evidence.plan.edges:
        outages, lives = evidence.outages[edge], evidence.lives[edge]
        owed = {index: at_s for index, at_s in deadlines.items() if not is_excused(outages, at_s)}
        cut_overs = _cut_overs(evidence, edge, owed)
        for before, after in cut_overs:
            for index in range(before.index + 1, after.index):
                del owed[index]
        played = {output.index for life in lives for output in life.played}
        causes = {i: cause for life in lives for i, cause in gap_causes(evidence, life).items()}
        missed = {i: causes.get(i, "no gap logged") for i in owed if i not in played}
        for index in (index for index, cause in missed.items() if cause == HOST_CAUSE):
            span_s = owed[index] - 0.06, owed[index] + 0.01
            if not evidence.host_had_stalled(edge, *span_s):
                missed[index] = _UNSEEN_STALL + evidence.main_thread_note(edge, *span_s)
        stalls = [outage for outage in outages if outage.kind == SPLIT_STALL]
        others = [outage for outage in outages if outage.kind != SPLIT_STALL]
        lost_in_splits = sum(
            index not in played and is_excused(stalls, at_s) and not is_excused(others, at_s)
            for index, at_s in deadlines.items()
        )
        result[edge] = Account(owed, missed, cut_overs, lost_in_splits)
    return result
