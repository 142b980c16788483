"""Who got which frames: nothing without a right, and all that it was owed with one."""

import itertools
import math
from datetime import datetime

from ...checks.verdict import Verdict
from .. import damage
from ..record import LATENCY_S, Record, Span, is_within
from ..stream import FPS

_STALLS = ("this host woke too late", "the edge had too much to write at once")
_MOST_FOR_A_TAKEOVER = 12


def right(record: Record, site: str, feed: str, surely: bool) -> list[Span]:
    """When a frame may leave there, or must. A change that a fault may have held up counts from its end."""

    def settled(at: float) -> float:
        return max([at, *(float(fault["until"]) + 1 for fault in record.faults_near(at - 1, at + 2))])

    hosted = [name for name, taker in record.takers.items() if site in taker["via"]]
    spans = []
    for given in record.plan["rights"]:
        if feed in given["feeds"] and {site, *hosted} & set(given["to"]):
            begins = datetime.fromisoformat(given["from"]).timestamp() - record.zero if "from" in given else -99
            spans.append((begins + (5 if surely else -0.2), math.inf))
    for command in record.commands("grant", "withdraw"):
        if command["words"][-2:] != [feed, site]:
            continue
        if command["words"][0] == "grant" and not (surely and command["code"]):
            begins = max(command.get("begins", 0), settled(command["until"]) if surely else command["from"])
            spans.append((begins + 5 * surely, math.inf))
        elif command["words"][0] == "withdraw" and (surely or not command["code"]):
            ends = command["from"] - 0.2 if surely else settled(command["until"]) + 2
            spans = [(begin, min(end, ends)) for begin, end in spans]
    return spans


def check_rights(record: Record, verdict: Verdict) -> None:
    for (edge, kind, feed), frames in record.frames.items():
        allowed = right(record, record.site_of(edge, kind), feed, surely=False)
        if stolen := [frame.at for frame in frames if not is_within(frame.at, allowed)]:
            verdict.breach("rights", f"{edge}/{kind}/{feed}", stolen[0], f"{len(stolen)} frames {record.around(stolen[0])}")


def _excuses(record: Record, edge: str, feed: str) -> list[Span]:
    """By when the frames were due: its own faults, splits, faults that overlap, and a feed with no input."""
    spans = [(damage.FIRST / FPS, damage.LAST / FPS + 13)] * (feed == record.damaged)
    for fault in record.of_kind("kill", "restart", "pause", "cut", "thin", "input", "encoder"):
        others = [one for one in record.faults_near(fault["from"], fault["until"]) if one is not fault]
        if edge in fault["nodes"] or len(fault["nodes"]) > 1:
            spans.append((fault["from"] - 0.06, fault["until"] + 2))
        elif others or (fault["what"] == "encoder" and fault["feed"] == feed):
            spans.append((fault["from"], fault["until"] + LATENCY_S + 2))
    return spans


def check_delivery(record: Record, verdict: Verdict) -> None:
    """No share of frames is promised over TCP, so such a site has a figure of its own."""
    owed = missed = in_stalls = 0
    for edge, table in record.plan["edges"].items():
        for feed in table["takes"]:
            got = {frame.number for frame in record.frames.get((edge, "udp", feed), [])}
            surely, excuses = right(record, table["site"], feed, surely=True), _excuses(record, edge, feed)
            due = {number: sent.frame.at + LATENCY_S for number, sent in record.pictures_of(feed).items()}
            due = {n: at for n, at in due.items() if record.begins < at < record.ends and is_within(at, surely)}
            numbers = [number for number, at in due.items() if not is_within(at, excuses)]
            lacking = [number for number in numbers if number not in got]
            if any(edge in event["nodes"] for event in record.of_kind("tcp")):
                verdict.figures[f"missed over TCP, of {feed}"] = f"{len(lacking)} of {len(numbers)}"
                continue
            owed, missed = owed + len(numbers), missed + len(lacking)
            gaps = [line for line in record.logs[edge] if line["event"] == "gap" and line.get("feed") == feed]
            for _, pairs in itertools.groupby(enumerate(lacking), lambda pair: pair[1] - pair[0]):
                run = [due[number] for _, number in pairs]
                causes = {gap["cause"] for gap in gaps if run[0] - 0.2 < gap["at"] < run[-1] + 2}
                what = f"{len(run)} frames, {sorted(causes)} {record.around(run[0])}"
                if causes and causes <= set(_STALLS):
                    in_stalls += len(run)
                elif len(run) > _MOST_FOR_A_TAKEOVER:
                    verdict.breach("lost frames", f"{edge}/{feed}", run[0], what)
                else:
                    verdict.note("a few lost frames", f"{edge}/{feed}", run[0], what)
    verdict.figures["missed"] = f"{missed} of {owed} owed; {in_stalls} as the host stalled"
    if missed > owed / 1000:
        verdict.breach("99.9%" + ", through host stalls" * (missed - in_stalls <= owed / 1000), "all", 0, f"{missed} missed")
