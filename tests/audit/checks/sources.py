"""One source leads, and a change of leader costs no more than is promised."""

import itertools

from ..generated import FPS
from ..plan import SOURCES
from ..studio import generated_numbers, generated_streams
from .evidence import Evidence, Outage
from .owed import HOST_CAUSE, Account
from .verdict import Verdict

_MOST_MISSED = 12
_CUT_OVER_S = 1.5
_SETTLE_S = 1.0
_IN_FLIGHT_S = 1.2


def check_leaders(evidence: Evidence, verdict: Verdict) -> None:
    apart = evidence.splits + [o for o in evidence.source_outages() if "input" not in o.kind]
    longest_s = 0.0
    for a, b in itertools.product(*(evidence.leads[source] for source in SOURCES)):
        start_s, end_s = max(a.start_s, b.start_s), min(a.end_s, b.end_s)
        for met_s in [start_s, *(o.end_s for o in apart if start_s < o.end_s < end_s)]:
            both_s = min([end_s, *(o.start_s for o in apart if o.end_s > met_s)]) - met_s
            longest_s = max(longest_s, both_s)
            if both_s > _SETTLE_S:
                verdict.breach("one leader", "the sources", met_s, f"both led for {both_s:.2f} s")
    verdict.figures["two leaders in touch"] = f"{longest_s * 1000:.0f} ms at most"


def check_takeovers(evidence: Evidence, accounts: dict[str, Account], verdict: Verdict) -> None:
    """Charges each missed frame to the last fault of a source before its capture, or just after."""
    ends = [Outage("end of a split", split.end_s, split.end_s) for split in evidence.splits]
    faults = sorted(evidence.source_outages() + ends, key=lambda o: o.start_s)
    faults = [o for o in faults if evidence.plan.owed_from_s < o.start_s < evidence.plan.seconds]
    worst = [(0, "")] * len(faults)
    for edge, account in accounts.items():
        counts = [0] * len(faults)
        for index, cause in account.missed.items():
            due_s = account.owed[index]
            near = [i for i, o in enumerate(faults) if o.overlaps(due_s - 1 - _IN_FLIGHT_S, due_s)]
            if near and cause != HOST_CAUSE:
                counts[near[-1]] += 1
        worst = [max(most, (count, edge)) for most, count in zip(worst, counts)]
    for fault, (count, edge) in zip(faults, worst):
        if count > _MOST_MISSED:
            verdict.breach("takeover", edge, fault.start_s, f"missed {count} after: {fault.kind}")
    costly = [f"{fault.kind} {count}" for fault, (count, _) in zip(faults, worst) if count]
    verdict.figures["sources' faults that cost frames"] = ", ".join(
        [f"{len(costly)} of {len(faults)}", *costly]
    )


def check_cut_overs(evidence: Evidence, accounts: dict[str, Account], verdict: Verdict) -> None:
    if not evidence.plan.two_encoders:
        return
    streams, numbers = generated_streams(evidence.plan), generated_numbers(evidence.plan)
    waits_s = []
    for edge, account in accounts.items():
        for before, after in account.cut_overs:
            is_key = streams[after.encoder].is_key
            last, first = numbers[before.index], numbers[after.index]
            skipped_keys = [n for n in range(last + 1, first) if is_key(n)]
            waits_s.append((max(skipped_keys, default=last) - last) / FPS)
            if waits_s[-1] > _CUT_OVER_S:
                what = f"skipped {first - last - 1} frames, a keyframe {waits_s[-1]:.2f} s in"
                verdict.breach("cut-over", edge, before.first_s, what)
            if not is_key(first):
                verdict.breach("cut-over", edge, after.first_s, "began with no keyframe")
    verdict.figures[
        "cut-overs at edges"
    ] = f"{len(waits_s)}; the latest keyframe skipped was {max(waits_s, default=0):.2f} s in"
