"""The report and the statements, against what each site's decoders got."""

import json
from datetime import datetime
from typing import Any

from ...checks.verdict import Verdict
from ..record import Record, is_within
from ..stream import FPS
from .rights import right

_ROUNDING = 4  # In frames, for the ends of the span and of rights.
_UNSEEN = ("unrecorded", "unknown", "joining", "down_by_dates", "standby")


def _fault_in(record: Record, site: str, feed: str, row: dict[str, Any]) -> str:
    pictures = record.pictures_of(feed)
    captured = {number: sent.frame.at for number, sent in pictures.items() if record.begins <= sent.frame.at < record.ends}
    came = (frames for (edge, kind, its), frames in record.frames.items() if its == feed and site in (edge, record.site_of(edge, kind)))
    got = len({frame.number for frames in came for frame in frames} & set(captured))
    allowed = right(record, site, feed, surely=False)
    lacking = sum(is_within(at + 1.2, allowed) for at in captured.values()) - got
    unseen = round(FPS * sum(row.get(f"{kind}_seconds") or 0 for kind in _UNSEEN))
    played, missed = row["frames_played"], row["frames_missed"]
    figures = f"got {got}, lacked at most {lacking}; billed {played} played, {missed} missed, {unseen} unseen"
    if played > got + _ROUNDING:
        return f"too many played: {figures}"
    if missed > lacking + _ROUNDING:
        return f"too many missed: {figures}"
    return f"too few played: {figures}" if played + unseen < got - _ROUNDING else ""


def check_report(record: Record, verdict: Verdict) -> None:
    for command in record.commands("report"):
        if command["code"]:
            verdict.breach("report", "s1", command["from"], command["said"][-300:])
            continue
        report = json.loads(command["out"])
        if report["record"] != "sealed":
            verdict.breach("seal", "s1", command["from"], f"{report['record']}: {report['remarks']}")
        verdict.figures["report's rows checked"] = str(len(report["sites"]))
        for row in report["sites"]:
            if row["feed"] != record.damaged and (fault := _fault_in(record, row["site"], row["feed"], row)):
                verdict.breach("report", f"{row['site']}/{row['feed']}", 0, fault)


def check_statements(record: Record, verdict: Verdict) -> None:
    """A site is blamed only for a time in which each of its hosts had a fault. No taker here ever hangs up."""
    for command in record.commands("statement", "verify"):
        if command["code"]:
            verdict.breach("statement", "s1", command["from"], command["said"][-300:])
        if command["code"] or not (site := command.get("site")):
            continue
        hosts = [edge for edge in record.edges if record.site_of(edge, "") == site]
        statement = json.loads((record.folder / f"{site}.json").read_text())
        for row in (row for match in statement["matches"] for row in match["feeds"]):
            if row["feed"] != record.damaged and (fault := _fault_in(record, site, row["feed"], row)):
                verdict.breach("statement", f"{site}/{row['feed']}", 0, fault)
            for gap in (gap for gap in row["gaps"] if gap["fault"] == "theirs"):
                at = datetime.fromisoformat(gap["from"]).timestamp() - record.zero
                stalled = "woke too late" in gap["cause"] or "too much to write" in gap["cause"]
                if not (hosts and (stalled or all(is_within(at, record.troubles(host, 2, 2)) for host in hosts))):
                    verdict.breach("blame", f"{site}/{row['feed']}", at, f"{gap} {record.around(at)}")
