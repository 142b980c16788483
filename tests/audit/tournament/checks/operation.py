"""What the operator was told, and whether the nodes kept running."""

import re

from ...checks.verdict import Verdict
from ..record import FAULTS, Record
from ..running import MOST_MEMORY_MB

_NEVER_LOGGED = ("not JSON", "failed", "stuck", "state_unusable", "change_lost", "record_failed", "upgrade_failed")


def check_decisions(record: Record, verdict: Verdict) -> None:
    histories = [re.sub(r" \(.*\)", "", command["out"]) for command in record.commands("history")]
    if len(set(histories)) > 1:
        verdict.breach("decisions", "servers", record.ends, "their histories differ")
    confirmed = []
    for command in record.commands("apply", "grant", "withdraw", "logs", "restart", "upgrade"):
        verb, at = command["words"][0], command["from"]
        if command["code"]:
            said = " ".join(command["said"].split())[:300]
            # Only a fault can excuse a refusal, and none excuses an `apply` that stops at a command's right.
            is_excused = record.faults_near(at - 2, command["until"]) and "does not know of the change" not in said
            say = verdict.note if is_excused and verb != "upgrade" else verdict.breach
            say("refused", verb, at, f"{said} {record.around(command['until'])}")
        elif entry := re.search(r"It is entry (\d+)", command["out"]):
            confirmed.append(int(entry[1]))
            if not re.search(rf"^\s*{entry[1]}\b", histories[0], re.M):
                verdict.breach("decisions", verb, at, f"entry {entry[1]} is not in the history")
    if confirmed != sorted(set(confirmed)):
        verdict.breach("decisions", "servers", record.ends, f"entries were confirmed as {confirmed}")
    verdict.figures["faults; confirmed entries"] = f"{len(record.of_kind(*FAULTS))}; {len(confirmed)}"


def check_processes(record: Record, verdict: Verdict) -> None:
    for event in record.of_kind("crashed"):
        verdict.breach("crash", event["nodes"][0], event["from"], event["how"])
    for node, lines in record.logs.items():
        for line in (line for line in lines if line["event"] in _NEVER_LOGGED):
            verdict.breach("crash", node, line["at"], f"{line['event']}: {line['message']}")
    verdict.figures["packets carried 5 ms late"] = f"{record.carried_late:.2%}"
    node = max(record.peak_mb, key=record.peak_mb.__getitem__)
    verdict.figures["most memory"] = f"{record.peak_mb[node]:.0f} MB, at {node}"
    if record.peak_mb[node] > MOST_MEMORY_MB:
        verdict.breach("memory", node, 0, "it was killed at the cap")
