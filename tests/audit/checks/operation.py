"""Processes keep running, controls take effect, and the report and the wire are as documented."""

import itertools

from ..deploy import SOURCE_UPLINK_MBPS
from ..plan import HOST, SOURCES
from .evidence import CONTROL_S, Command, Evidence
from .verdict import Verdict

_REVOCATION_S = 2.0
_BUSIEST_WIRE = 0.9
_DOCTOR_S = 10  # It tries larger packets on purpose.


def check_processes(evidence: Evidence, verdict: Verdict) -> None:
    for machine in evidence.plan.machines:
        if not evidence.entries(machine, "end"):
            verdict.breach("record", machine, 0, "its record is missing or breaks off")
        for _, at_s, what in evidence.entries(machine, "crashed"):
            verdict.breach("crash", machine, at_s, what)
    for life in itertools.chain(*evidence.lives.values()):
        for at_s, event in life.events("not_json"):
            verdict.breach("crash", life.node, at_s, f"logged {event['text']!r}")


def _check_revoked(evidence: Evidence, edge: str, revoked_s: float, verdict: Verdict) -> None:
    """It must not even be sent the feed, since a thief need not run our program."""
    cut_s = revoked_s + _REVOCATION_S
    played = (output for life in evidence.lives[edge] for output in life.played)
    if late := [output for output in played if evidence.captured_s[output.index] > cut_s]:
        verdict.breach("revoked", edge, late[0].first_s, f"played {len(late)} frames")
    for before, after in itertools.pairwise(evidence.entries(edge, "bytes_received")):
        size = after[2] - before[2]
        if cut_s < before[1] < evidence.plan.seconds and size > evidence.plan.mbps * 1e6 / 8 / 20:
            verdict.breach("revoked", edge, before[1], f"was sent {size} bytes in a second")


def _check_pin_is_private(evidence: Evidence, edge: str, pinned: str, verdict: Verdict) -> None:
    for life in evidence.lives[edge]:
        for at_s, event in life.events("control"):
            if pinned in event["message"].split():
                verdict.breach("controls", edge, at_s, f"has logged the pin of {pinned}")


def _check_effect(evidence: Evidence, command: Command, verdict: Verdict) -> None:
    verb, *words = command.words
    at_s = command.at_s + (3.5 if verb == "drain" else CONTROL_S)
    for node, lives in evidence.lives.items():
        if verb == "revoke" and words[0].endswith(f"/{node}.revocation"):
            _check_revoked(evidence, node, command.at_s, verdict)
        if any(o.start_s < at_s and command.at_s < o.end_s + 2 for o in evidence.outages[node]):
            continue
        parent = evidence.parent(node, at_s)
        shunned = {"ban": words[:1], "drain": [command.node]}.get(verb, [])
        if parent in shunned or (verb == "pin" and node == words[0] and parent != words[1]):
            verdict.breach(
                "controls", node, at_s, f"is on {parent} after `{' '.join(command.words)}`"
            )
        is_signed = verb in ("pin", "unpin", "ban", "unban", "latency", "off-air", "on-air")
        logged = [when for life in lives for when, _ in life.events("control")]
        if verb in ("pin", "unpin") and node in evidence.plan.edges and node != words[0]:
            _check_pin_is_private(evidence, node, words[0], verdict)
        elif is_signed and not any(command.at_s < when < at_s for when in logged):
            verdict.breach("controls", node, at_s, f"has not logged `{' '.join(command.words)}`")


def check_controls(evidence: Evidence, verdict: Verdict) -> None:
    for command in (c for c in evidence.commands if c.words[0] != "doctor"):
        if command.status != 0:
            verdict.breach(
                "controls", command.node, command.at_s, f"{command.words} failed: {command.text}"
            )
        else:
            _check_effect(evidence, command, verdict)


def check_wire(evidence: Evidence, verdict: Verdict) -> None:
    for _, at_s, seen in evidence.entries(HOST, "wire"):
        verdict.figures[
            "packets between nodes"
        ] = f"{seen['packets']}, of {seen['largest']} bytes at most"
        verdict.figures["the audit's network"] = f"{seen['busiest']:.0%} busy at most"
        if seen["busiest"] > _BUSIEST_WIRE:
            verdict.breach("record", HOST, at_s, "the audit's own network could not keep up")
        if seen["in_clear"]:
            verdict.breach("wire", HOST, at_s, f"{seen['in_clear']} packets were in the clear")
    doctors = [command for command in evidence.commands if command.words == ["doctor"]]
    for _, at_s, ends in evidence.entries(HOST, "oversized"):
        if not any(d.node in ends and -1 < at_s - d.at_s < _DOCTOR_S for d in doctors):
            verdict.breach("wire", ends[0], at_s, f"sent {ends[1]} a packet of over 1,280 bytes")
    totals = []
    for source in SOURCES:
        samples = evidence.entries(source, "bytes_sent")
        rates = [
            (b[1], (b[2] - a[2]) * 8e-6 / (b[1] - a[1])) for a, b in itertools.pairwise(samples)
        ]
        for at_s, mbps in rates:
            if mbps > SOURCE_UPLINK_MBPS * 1.05:
                verdict.breach("uplink", source, at_s, f"sent {mbps:.0f} Mbps for a second")
        totals += [mbps for _, mbps in rates]
    mean = len(SOURCES) * sum(totals) / len(totals)
    verdict.figures["sources sent"] = f"{mean:.1f} Mbps together; one at most {max(totals):.1f}"
