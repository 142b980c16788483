"""A connected edge plays 99.9% of frames; one that is cut off says so, and is back within 2 s."""

import bisect
import itertools
import math

from .evidence import RECOVERY_S, Evidence, Life, Outage
from .owed import HOST_CAUSE, Account, is_excused
from .verdict import Verdict

_STALL_S = 0.5
_UNABLE_TO_STALL = {"freeze", "process", "no right"}


def _nearby_faults(evidence: Evidence, edge: str, at_s: float) -> str:
    faults = [f for f in evidence.plan.faults if f.at_s < at_s < f.at_s + f.for_s + 4]
    faults = [f for f in faults if f.node == edge or f.node not in evidence.plan.edges]
    return (
        ", ".join(" ".join([f.do, f.node, *f.words[:2], f"at {f.at_s:.1f}"]) for f in faults)
        or "no planned fault"
    )


def _check_edge(
    evidence: Evidence, edge: str, account: Account, verdict: Verdict
) -> tuple[int, int, int]:
    """Frames owed, missed, and put down to the host."""
    owed, missed = account.owed, account.missed
    by_host = [index for index, cause in missed.items() if cause == HOST_CAUSE]
    runs = itertools.groupby(enumerate(missed), lambda p: (p[1] - p[0], missed[p[1]]))
    for (_, cause), run in runs:
        at_s = [owed[index] for _, index in run]
        if cause != HOST_CAUSE:
            verdict.note(
                "frames missed",
                edge,
                at_s[0],
                f"{len(at_s)}, {cause} ({_nearby_faults(evidence, edge, at_s[0])})",
            )
    if len(missed) > len(owed) / 1000 or not owed:
        check = (
            "99.9%"
            if len(missed) - len(by_host) > len(owed) / 1000 or not owed
            else "99.9%, through host stalls"
        )
        verdict.breach(
            check, edge, 0, f"missed {len(missed)} of {len(owed)}, {len(by_host)} through its host"
        )
    return len(owed), len(missed), len(by_host)


def check_delivery(evidence: Evidence, accounts: dict[str, Account], verdict: Verdict) -> None:
    rows = [_check_edge(evidence, edge, account, verdict) for edge, account in accounts.items()]
    owed, missed, by_host = map(sum, zip(*rows))
    worst, worst_other = max(rows, key=lambda r: r[1]), max(rows, key=lambda r: r[1] - r[2])
    verdict.figures[
        "frames missed"
    ] = f"{missed} of {owed} owed; worst edge {worst[1]} of {worst[0]}"
    verdict.figures["  as its host stalled"] = str(by_host)
    verdict.figures[
        "  for other causes"
    ] = f"{missed - by_host}; worst edge {worst_other[1] - worst_other[2]}"
    in_splits = [account.lost_in_splits for account in accounts.values()]
    verdict.figures["frames lost in splits"] = f"{sum(in_splits)}; worst edge {max(in_splits)}"
    stalls = {
        (s.start_s, s.end_s) for edge in evidence.plan.edges for s in evidence.host_stalls[edge]
    }
    long_ms = [(end_s - start_s) * 1000 for start_s, end_s in stalls if end_s - start_s > 0.007]
    verdict.figures[
        "processors stalled over 7 ms"
    ] = f"{len(long_ms)} times, longest {max(long_ms, default=0):.0f} ms"


def _check_stall(
    life: Life, outages: list[Outage], dry_s: float, back_s: float, verdict: Verdict
) -> None:
    during = {o.kind for o in outages if o.start_s < dry_s + _STALL_S and dry_s < o.end_s}
    if during & _UNABLE_TO_STALL or min(back_s, life.end_s) - dry_s < _STALL_S + 0.1:
        return
    if not any(dry_s - 1 < at_s < dry_s + _STALL_S + 0.1 for at_s, _ in life.events("stall")):
        verdict.breach(
            "stall", life.node, dry_s, f"ran dry ({', '.join(during)}) and reported no stall"
        )
    if back_s < life.end_s - 1 and not any(
        abs(at_s - back_s) < 1 for at_s, _ in life.events("resume")
    ):
        verdict.breach("stall", life.node, back_s, "played again and reported no resume")


def check_recovery(evidence: Evidence, verdict: Verdict) -> None:
    slowest: dict[str, float] = {}
    for edge in evidence.plan.edges:
        outages = evidence.outages[edge] + evidence.feed_outages()
        for life in evidence.lives[edge]:
            for dry_s, back_s in itertools.pairwise([*(o.first_s for o in life.played), math.inf]):
                if back_s - dry_s > _STALL_S:
                    _check_stall(life, outages, dry_s, back_s, verdict)
        due_s = [at_s + max(evidence.latencies(i)) for i, at_s in enumerate(evidence.captured_s)]
        played = sorted(output.index for life in evidence.lives[edge] for output in life.played)
        for outage in (o for o in outages if o.end_s > evidence.plan.owed_from_s):
            # A returning source's first frame is due a latency later.
            end_s = outage.end_s + (due_s[0] - evidence.captured_s[0]) * (
                outage.kind == "both sources"
            )
            others = [o for o in outages if o is not outage]
            first = next((i for i, at_s in enumerate(due_s) if at_s >= end_s), None)
            if first is None or is_excused(others, end_s) or is_excused(others, end_s + RECOVERY_S):
                continue
            back = bisect.bisect_left(played, first)
            took_s = due_s[played[back]] - due_s[first] if back < len(played) else math.inf
            slowest[outage.kind] = max(slowest.get(outage.kind, 0), took_s)
            if took_s > RECOVERY_S:
                verdict.breach(
                    "recovery",
                    edge,
                    outage.end_s,
                    f"played {took_s:.2f} s after the end of: {outage.kind}",
                )
    verdict.figures["slowest return, after"] = ", ".join(
        f"{kind} {s:.2f} s" for kind, s in slowest.items()
    )
