"""Frames keep their names, and each one that is skipped is logged as a gap, once.

An edge logs `playing` with the name of its first frame in each epoch. From there we count.
"""

import bisect
import itertools
import math
from collections import Counter

from ..plan import SOURCES
from .evidence import DEAF, Event, Evidence, Life, Output
from .verdict import Verdict

Name = tuple[int, int]  # Epoch and number.
_LOG_DELAY_S = 0.6  # A gap is logged in pieces of half a second, so a kill loses the last.
_PLAYING_DELAY_S = 0.1
_LOGGED_WITHIN_S = 0.008  # As a rule. A later line is the next frame's, if one has left by then.
NUMBER_SPENT = "another source had used its number"


def _gaps(life: Life) -> list[tuple[Name, str]]:
    gaps = (gap for _, gap in life.events("gap"))
    return [((g["epoch"], n), g["cause"]) for g in gaps for n in range(g["first"], g["last"] + 1)]


def _gap_numbers(life: Life) -> list[tuple[int, str]]:
    return [(number, cause) for (_, number), cause in _gaps(life) if cause != NUMBER_SPENT]


def _may_be_unnumbered(evidence: Evidence, before: Output, after: Output) -> bool:
    """Frames that never reach the leading source get no numbers."""
    start_s, end_s = evidence.captured_s[before.index], evidence.captured_s[after.index]
    return any(o.overlaps(start_s, end_s) for o in evidence.input_outages)


def _reached_no_leader(evidence: Evidence, index: int) -> bool:
    at_s = evidence.captured_s[index]
    leaders = [s for s in SOURCES if any(lead.overlaps(at_s, at_s) for lead in evidence.leads[s])]
    # With no leader, whoever takes over has the frame, and must leave a number for it.
    return all(
        any(
            o.kind in (*DEAF, "process") and o.overlaps(at_s, at_s)
            for o in evidence.outages[source]
        )
        for source in leaders or SOURCES
    )


def name_frames(evidence: Evidence, life: Life) -> list[Name]:
    """A second thread plays on while an edge's main one is held up, so `playing` can come late.

    Such a line names the frame that had its number in the count, if another edge had begun the
    epoch by then. The first edge to log an epoch is always taken at its word.
    """
    starts = []
    names = _count_names(evidence, life, life.events("playing"))
    for at_s, start in life.events("playing"):
        begun_s = evidence.epochs_begun_s[start["epoch"]]
        played_s = [
            output.first_s
            for output, (epoch, number) in zip(life.played, names)
            if number == start["number"] and epoch < start["epoch"]
            if begun_s - _LOGGED_WITHIN_S < output.first_s < at_s - _LOGGED_WITHIN_S
        ]
        starts.append((min([at_s, *played_s]), start))
    return names if starts == life.events("playing") else _count_names(evidence, life, starts)


def _count_names(evidence: Evidence, life: Life, starts: list[tuple[float, Event]]) -> list[Name]:
    if not starts or not life.played:
        return []
    logged = {number for number, _ in _gap_numbers(life)}
    first = starts.pop(0)[1]
    names = [(first["epoch"], first["number"])]
    next_times_s = [*(output.first_s for output in life.played[2:]), math.inf]
    for (before, after), next_s in zip(itertools.pairwise(life.played), next_times_s):
        (epoch, last), step = names[-1], after.index - before.index
        # A wrong frame is reported as such, but it had a number too.
        wrong = sum(before.first_s < output.first_s < after.first_s for output in life.strange)
        unlogged = (n for n in itertools.count(last + 1) if n not in logged)
        by_log = next(itertools.islice(unlogged, wrong, None))
        is_unnumbered = step > 1 and _may_be_unnumbered(evidence, before, after)
        number = by_log if is_unnumbered else last + step
        if starts and starts[0][0] < after.first_s + _PLAYING_DELAY_S:
            at_s, start = starts[0]
            is_seam = by_log != last + step or after.encoder != before.encoder
            is_seam = is_seam and at_s < after.first_s + _LOGGED_WITHIN_S
            if start["number"] == number or is_seam or at_s + 0.002 < next_s:
                epoch, number = start["epoch"], start["number"]
                starts.pop(0)
        names.append((epoch, number))
    return names


def gap_causes(evidence: Evidence, life: Life) -> dict[int, str]:
    """The logged cause for each of the encoder's frames that is in a gap."""
    numbers = [number for _, number in name_frames(evidence, life)]
    causes = {}
    for number, cause in _gap_numbers(life) if numbers else []:
        at = max(0, bisect.bisect(numbers, number) - 1)
        causes[life.played[at].index + number - numbers[at]] = cause
    return causes


def _check_gaps(evidence: Evidence, life: Life, names: list[Name], verdict: Verdict) -> None:
    logged = Counter(number for number, _ in _gap_numbers(life))
    if twice := [number for number, count in logged.items() if count > 1]:
        verdict.breach(
            "gap log", life.node, life.start_s, f"{len(twice)} logged twice, from number {twice[0]}"
        )
    # This cause alone may repeat a number, but never a name.
    uses = Counter([*names, *(name for name, _ in _gaps(life))])
    spent = {name for name, cause in _gaps(life) if cause == NUMBER_SPENT}
    if reused := [name for name in spent if uses[name] > 1]:
        verdict.breach("gap log", life.node, life.start_s, f"{min(reused)} is accounted for twice")
    for output, (_, number) in zip(life.played, names):
        if number in logged:
            verdict.breach(
                "gap log",
                life.node,
                output.first_s,
                f"number {number} was played and logged as a gap",
            )
    for (before, low), (after, high) in itertools.pairwise(zip(life.played, names)):
        skipped = after.index - before.index - 1
        if skipped == 0 and before.encoder == after.encoder:
            claimed = sum(number in logged for number in range(low[1] + 1, high[1]))
            # With both sources out, nobody can know that the encoder had paused.
            span_s = evidence.captured_s[before.index], evidence.captured_s[after.index]
            if claimed and not any(o.overlaps(*span_s) for o in evidence.feed_outages()):
                what = f"skipped no picture, and logged {claimed}"
                verdict.breach("gap log", life.node, after.first_s, what)
        if skipped <= 0 or after.first_s > life.end_s - _LOG_DELAY_S:
            continue
        # A feed that the edge had no right to is no concern of its log.
        outages = (o for o in evidence.outages[life.node] if o.kind == "no right")
        if any(outage.overlaps(before.first_s, after.first_s) for outage in outages):
            continue
        are_logged = [number in logged for number in range(low[1] + 1, high[1])]
        # Between two epochs, numbers need not count the encoder's frames.
        is_counted = low[0] == high[0] or len(are_logged) == skipped
        has_spent = low[0] != high[0] and (high[0], low[1]) in spent
        had_no_numbers = high[1] == low[1] + 1 and all(
            _reached_no_leader(evidence, index) for index in range(before.index + 1, after.index)
        )
        if had_no_numbers and low[0] != high[0]:
            verdict.note("unnumbered", life.node, before.first_s, f"{skipped} reached no leader")
        elif not (all(are_logged) if is_counted else any(are_logged) or has_spent):
            what = (
                f"skipped {skipped} frames between {low} and {high}, and logged {sum(are_logged)}"
            )
            verdict.breach("gap log", life.node, before.first_s, what)


def _check_spent(life: Life, names: list[Name], verdict: Verdict) -> None:
    """Each frame whose number was spent is a picture skipped where the edge changed epoch."""
    seams = [
        (before, after, range(low[0], high[0] + 1))
        for (before, low), (after, high) in itertools.pairwise(zip(life.played, names))
        if low[0] != high[0]
    ]
    claimed: Counter[int] = Counter()
    for at_s, gap in life.events("gap"):
        if gap["cause"] != NUMBER_SPENT or not names:
            continue
        # Before the first output and after the last, there is nothing to count against.
        if not life.played[0].first_s + _LOG_DELAY_S < at_s < life.played[-1].first_s:
            continue
        distances_s = [
            (max(before.first_s - at_s, at_s - after.first_s), seam)
            for seam, (before, after, epochs) in enumerate(seams)
            if gap["epoch"] in epochs
        ]
        if distances_s:
            claimed[min(distances_s)[1]] += gap["last"] - gap["first"] + 1
        else:
            verdict.breach("gap log", life.node, at_s, "a spent number, with no change of epoch")
    for seam, count in claimed.items():
        before, after, _ = seams[seam]
        # Another encoder's picture of the same moment is another picture.
        skipped = after.index - before.index - (after.encoder == before.encoder)
        if count > skipped:
            what = f"logged {count} frames whose numbers were spent, and skipped {skipped}"
            verdict.breach("gap log", life.node, before.first_s, what)


def check_names(evidence: Evidence, verdict: Verdict) -> None:
    contents: dict[Name, tuple[int, int]] = {}
    for edge in evidence.plan.edges:
        highest = (-1, -1)
        for life in evidence.lives[edge]:
            names = name_frames(evidence, life)
            if life.played and not names:
                verdict.breach("names", edge, life.played[0].first_s, "it never logged `playing`")
            for output, name in zip(life.played, names):
                if name[0] < highest[0] or name[1] <= highest[1]:
                    verdict.breach("names", edge, output.first_s, f"{name} follows {highest}")
                content = output.index, output.encoder
                if contents.setdefault(name, content) != content:
                    verdict.breach(
                        "names", edge, output.first_s, f"{name} is another frame elsewhere"
                    )
                highest = name
            _check_gaps(evidence, life, names, verdict)
            _check_spent(life, names, verdict)
    verdict.figures["epochs played"] = str(len({epoch for epoch, _ in contents}))
