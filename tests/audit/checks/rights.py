"""An edge gets a feed only while it has a right to it, and a right's end is no fault."""

import itertools

from ..plan import MAIN, SECOND_MBPS
from .evidence import STATUS_AGE_S, Evidence, Outage
from .verdict import Verdict

_TAKES_EFFECT_S = 2.0


def _check_spell(evidence: Evidence, spell: Outage, verdict: Verdict) -> None:
    """It has no right to either feed, so all that it is sent can be counted."""
    guest = evidence.plan.guest
    dark = Outage("dark", spell.start_s + _TAKES_EFFECT_S, spell.end_s - STATUS_AGE_S)
    if played := [o for o in evidence.played(guest) if dark.overlaps(o.first_s, o.first_s)]:
        verdict.breach("rights", guest, played[0].first_s, f"played {len(played)} frames")
    for before, after in itertools.pairwise(evidence.entries(guest, "bytes_received")):
        size = after[2] - before[2]
        if dark.start_s < before[1] and after[1] < dark.end_s and size > SECOND_MBPS * 1e6 / 8 / 10:
            verdict.breach("rights", guest, before[1], f"was sent {size} bytes in a second")
    log = [(at_s, event["event"]) for life in evidence.lives[guest] for at_s, event in life.log]
    for event, due_s in (("no_right", spell.start_s), ("right", spell.end_s)):
        if not any(name == event and abs(at_s - due_s) < _TAKES_EFFECT_S for at_s, name in log):
            verdict.breach("rights", guest, due_s, f"did not log `{event}`")
    starts_s = [life.start_s for life in evidence.lives[guest]]
    for _, at_s, _, _, status, _ in evidence.entries(guest, "health"):
        is_starting = any(0 < at_s - start_s < _TAKES_EFFECT_S for start_s in starts_s)
        if dark.overlaps(at_s, at_s) and status != 200 and not is_starting:
            verdict.breach("rights", guest, at_s, f"has no right, and its host answers {status}")


def check_rights(evidence: Evidence, verdict: Verdict) -> None:
    guest = evidence.plan.guest
    if evidence.plan.feed != MAIN:
        for spell in evidence.spells_without_right():
            _check_spell(evidence, spell, verdict)
    elif frames := evidence.entries(guest, "udp"):
        verdict.breach("rights", guest, frames[0][1], f"played {len(frames)} frames with no right")
