"""The as-run report is proof of delivery: it says what the decoders got, and shows an edit."""

import json
from typing import Any

from ..deploy import DECODER_PORTS
from ..generated import FPS
from ..plan import MAIN, SOURCES
from ..reports import REPORTS
from .evidence import Command, Evidence
from .verdict import Verdict

_ENDS_S = 3.0  # Before the first frame is numbered, and after the edges stop.
_JOINING_S = 10.0  # The most that is not owed, at each start.


def _rows(evidence: Evidence, command: Command) -> dict[str, Any]:
    sites = json.loads(command.text)["sites"] if command.status == 0 else []
    return {row["site"]: row for row in sites if row["feed"] == evidence.plan.feed}


def _check_played(evidence: Evidence, command: Command, verdict: Verdict) -> None:
    """No report claims more than a decoder got, nor less if it has the edge's one whole record."""

    def compare(name: str, row: Any, hosts: list[str]) -> None:
        lives = [life for host in hosts for life in evidence.lives[host]]
        seen = len({o.index for life in lives for o in life.played})
        seen += sum(len(life.strange) for life in lives)
        claimed = row.get("frames_played", 0)
        is_whole = len(lives) == len(hosts) and (command.node == REPORTS or hosts == [command.node])
        if claimed > seen or (is_whole and claimed < seen):
            what = f"says {name} played {claimed}; it played {seen}"
            verdict.breach("report", command.node, command.at_s, what)

    rows, decoder = _rows(evidence, command), f":{DECODER_PORTS[evidence.plan.feed]}"
    for site, hosts in evidence.plan.hosts_by_site().items():
        row = rows.get(site, {})
        if len(hosts) > 1:
            compare(site, row, hosts)
        for host in hosts:
            own: Any = next((h for h in row.get("hosts", []) if h["host"] == host), {})
            outputs = [o for o in own.get("outputs", []) if o["output"].endswith(decoder)]
            compare(f"{host}'s UDP output", outputs[0] if outputs else {}, [host])
            # With other outputs, a frame that a stall kept from UDP may still count as played.
            if len(own.get("outputs", [])) <= 1:
                compare(host, own if len(hosts) > 1 else row, [host])


def _check_accounts(evidence: Evidence, command: Command, verdict: Verdict) -> None:
    """Every second on air is accounted for, and no played frame is called missed."""
    plan, rows = evidence.plan, _rows(evidence, command)
    stops = [fault for fault in plan.faults if fault.do == "stop_encoder"]
    silence_s = sum(fault.for_s for fault in stops)
    sourceless = [o for o in evidence.feed_outages() if o.end_s < plan.seconds]
    silence_s += sum(outage.end_s - outage.start_s for outage in sourceless)
    for site, hosts in plan.hosts_by_site().items():
        row = rows.get(site)
        if not row or site in (plan.guest, plan.edges[-1]):
            continue
        played = {output.index for host in hosts for output in evidence.played(host)}
        unplayed = len(evidence.captured_s) - len(played)
        if row["frames_missed"] > unplayed:
            what = f"says {site} missed {row['frames_missed']}; it lacked {unplayed}"
            verdict.breach("report", command.node, command.at_s, what)
        told_s = (row["frames_played"] + row["frames_missed"]) / FPS
        told_s += row["unrecorded_seconds"] + row["joining_seconds"]
        starts = sum(len(evidence.lives[host]) for host in hosts)
        if row["joining_seconds"] > _JOINING_S * starts:
            what = f"says {site} was joining for {row['joining_seconds']} s, in {starts} starts"
            verdict.breach("report", command.node, command.at_s, what)
        if not plan.seconds - silence_s - _ENDS_S < told_s < plan.seconds + 2 * _ENDS_S:
            what = f"accounts for {told_s:.1f} s at {site}, of {plan.seconds:.1f} s"
            verdict.breach("report", command.node, command.at_s, what)
        for stop in (stop for stop in stops if stop.feed != MAIN):
            # If its hosts and the sources have lost their disks since, nobody can know.
            is_lost = row["unrecorded_seconds"] > stop.for_s and all(
                evidence.loses_disk(node, stop.at_s, command.at_s) for node in hosts + SOURCES
            )
            if not is_lost and not any("no input" in gap["cause"] for gap in row["gaps"]):
                what = f"shows nothing at {site} for the time with no input"
                verdict.breach("report", command.node, stop.at_s, what)


def check_reports(evidence: Evidence, verdict: Verdict) -> None:
    merged = [Command(REPORTS, *entry[1:]) for entry in evidence.entries(REPORTS, "command")]
    for command in [c for c in evidence.commands if c.words[0] == "report"] + merged:
        _check_played(evidence, command, verdict)
    for command in merged:
        _check_accounts(evidence, command, verdict)


def check_edits(evidence: Evidence, verdict: Verdict) -> None:
    for _, at_s, _, status, text in evidence.entries(REPORTS, "command"):
        if status != 0 or json.loads(text)["record"] != "sealed":
            verdict.breach("seal", REPORTS, at_s, f"untouched records are not sealed: {text[:300]}")
    for _, at_s, (edit,), status, text in evidence.entries(REPORTS, "edited"):
        if status == 0 or "edited" not in text:
            verdict.breach("seal", REPORTS, at_s, f"a record with {edit} does not show as edited")
