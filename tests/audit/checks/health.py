"""An edge that the feed cannot reach never looks healthy, and what is wrong is named."""

import bisect
import itertools
import math
import re

from .evidence import Evidence
from .verdict import Verdict

_NOTICE_S = 1.0
_CUTS = ("isolate", "drop_large", "revoked", "unreachable")
NAMES_THE_SIZE = re.compile(r"(large|small) packets")


def check_health(evidence: Evidence, verdict: Verdict) -> None:
    """Both the feed's own answer and the whole host's."""
    for edge in evidence.plan.edges:
        times = [output.first_s for output in evidence.played(edge)]
        cuts = [o for o in evidence.outages[edge] if o.kind in _CUTS]
        rightless = [o for o in evidence.outages[edge] if o.kind == "no right"]
        no_playlist_s = -math.inf
        for _, at_s, status, state, whole, playlists in evidence.entries(edge, "health"):
            no_playlist_s = no_playlist_s if set(playlists) <= {200} else at_s
            first, last = (bisect.bisect(times, at_s + by_s) for by_s in (-_NOTICE_S, _NOTICE_S))
            is_dark = first == last and any(o.start_s + _NOTICE_S < at_s < o.end_s for o in cuts)
            has_right = not any(o.overlaps(at_s, at_s) for o in rightless)
            if is_dark and has_right and 200 in (status, whole):
                what = f"is cut off, and answers {status} {state}; for all feeds, {whole}"
                verdict.breach("health", edge, at_s, what)
            steps = itertools.pairwise([at_s - _NOTICE_S, *times[first:last], at_s + _NOTICE_S])
            if any(after - before > 0.03 for before, after in steps):
                continue
            if at_s > no_playlist_s + _NOTICE_S and (status, whole) != (200, 200):
                what = f"plays, and answers {status} {state}; for all feeds, {whole}"
                verdict.breach("health", edge, at_s, what)
            if status == 200 and playlists and 200 not in playlists:
                verdict.breach("health", edge, at_s, "has no playlist, and answers 200")


def check_large_packets(evidence: Evidence, verdict: Verdict) -> None:
    for fault in (fault for fault in evidence.plan.faults if fault.do == "drop_large"):
        end_s = fault.at_s + fault.for_s
        for edge in evidence.plan.edges:
            others = [o for o in evidence.outages[edge] if o.kind != fault.do]
            is_hit = fault.node in (edge, evidence.parent(edge, fault.at_s))
            if not is_hit or any(o.overlaps(fault.at_s, end_s) for o in others):
                continue
            log = (
                e
                for life in evidence.lives[edge]
                for at_s, e in life.log
                if fault.is_in_force(at_s)
            )
            if not any(NAMES_THE_SIZE.search(event.get("message", "")) for event in log):
                what = f"did not say that its path to {fault.node} drops large packets"
                verdict.breach("large packets", edge, fault.at_s, what)


def check_doctor(evidence: Evidence, verdict: Verdict) -> None:
    """Its word on this host's timer is not judged."""
    for command in (command for command in evidence.commands if command.words[0] == "doctor"):
        broken = set(re.findall(r"^BROKEN +(\S+)", command.text, re.MULTILINE))
        outages = evidence.outages[command.node]
        is_narrow = any(
            o.kind == "drop_large" and o.start_s < command.at_s < o.end_s for o in outages
        )
        is_right = "size" in broken if is_narrow else broken <= {"timer"}
        if not is_right or command.status != bool(broken):
            what = f"found {sorted(broken)} broken, and exited with {command.status}"
            verdict.breach("doctor", command.node, command.at_s, what)
