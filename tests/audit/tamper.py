"""Falsifies a record in one way at a time, and expects the right check to notice."""

import itertools
import json
import os
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from .checks import judge
from .checks.health import NAMES_THE_SIZE
from .checks.names import NUMBER_SPENT
from .frames import EMPTY_PART, digest
from .plan import HOST, SECOND, SOURCES, STUDIO, WARM_UP_S, Fault, load_plan
from .record import Entry, of_feed, read_records
from .reports import REPORTS
from .studio import SENT

_WIRE_TOTALS = "packets", "largest", "in_clear", "busiest"
_MOST_WORKERS = 4  # Each holds all the records.


class NotInThisRun(Exception):
    """The record holds nothing that this forgery could falsify."""


class Forger:
    def __init__(self, folder: Path) -> None:
        self.plan = plan = load_plan(folder)
        self.records = read_records(folder)
        self.start_us: int = self.entries("start", [STUDIO])[0][1]
        # The watched edge that was restarted least.
        self.edge = min(plan.watched_edges, key=lambda edge: len(self.entries("up", [edge])))
        self.frames = self.entries("udp", [self.edge])
        self.frame = self.frames[200]

    def entries(self, kind: str, machines: list[str]) -> list[Entry]:
        return [
            entry
            for machine in machines
            for entry in self.records.get(machine, [])
            if entry[0] == kind
        ]

    def events(self, name: str, machines: list[str]) -> list[Entry]:
        return [entry for entry in self.entries("log", machines) if _is_about_main(entry, name)]

    def add(self, kind: str, *fields: object) -> None:
        self.records[self.edge].append([kind, self.frame[1] + 1, *fields])


def _is_about_main(entry: Entry, event: str) -> bool:
    return bool(entry[2]["event"] == event and entry[2].get("feed") != SECOND)


def _needs(condition: object) -> None:
    if not condition:
        raise NotInThisRun


def _erase(entries: list[Entry]) -> None:
    for entry in entries:
        entry[0] = "erased"


def _raise(entries: list[Entry], position: int, by: int) -> None:
    for entry in entries:
        entry[position] += by


def _scramble(entry: Entry) -> None:
    entry[-1] = "0" * 12


def _swap(forger: Forger) -> None:
    first, second = forger.frames[200:202]
    first[-1], second[-1] = second[-1], first[-1]


def _claim_gap(forger: Forger, cause: str) -> None:
    start = forger.events("playing", [forger.edge])[0][2]
    gap = {"event": "gap", "epoch": start["epoch"], "cause": cause}
    forger.add("log", gap | dict.fromkeys(("first", "last"), start["number"]))


def _invent_spent(forger: Forger) -> None:
    """Ten seconds of the first epoch, under numbers that nothing else accounts for."""
    epoch = forger.events("playing", [forger.edge])[0][2]["epoch"]
    gap = {"event": "gap", "epoch": epoch, "cause": NUMBER_SPENT}
    forger.add("log", gap | {"first": 1_000_000, "last": 1_000_599})


def _invent_gap(forger: Forger) -> None:
    """A new epoch whose numbers leap, though the pictures run on."""
    start = forger.events("playing", [forger.edge])[0][2]
    first = start["number"] + 200
    gap = {"event": "gap", "epoch": start["epoch"], "cause": "", "first": first, "last": first + 9}
    forger.add("log", gap)
    forger.add("log", {"event": "playing", "epoch": start["epoch"] + 1, "number": first + 10})


def _rename(forger: Forger) -> None:
    forger.events("playing", [forger.edge])[0][2]["number"] += 1


def _step_back_everywhere(forger: Forger) -> None:
    """Each edge's line then looks like one that was logged late."""
    starts = [entry[2] for entry in forger.events("playing", forger.plan.edges)]
    epochs = sorted({start["epoch"] for start in starts})
    _needs(len(epochs) > 1)
    for start in starts:
        start["number"] -= 6 * (start["epoch"] >= epochs[1])


def _return_slowly(forger: Forger) -> None:
    """Just after the warm-up, when no real fault can excuse it."""
    down_us = forger.start_us + int(WARM_UP_S * 1e6)
    up_us = down_us + 300_000
    forger.records[forger.edge] += [["down", down_us, "freeze"], ["up", up_us, "freeze"]]
    _erase([frame for frame in forger.frames if down_us < frame[1] < up_us + 2_200_000])


def _flatter(forger: Forger) -> None:
    entry = forger.entries("command", [forger.edge])[-1]
    report = json.loads(entry[4])
    for output in (o for site in report["sites"] for h in site["hosts"] for o in h["outputs"]):
        output["frames_played"] = len(forger.frames) + 1
    entry[4] = json.dumps(report)


def _play_on_revoked(forger: Forger) -> None:
    last = forger.entries("udp", forger.plan.edges[:1])[-1]
    forger.records[forger.plan.edges[-1]].append(list(last))


def _add_at_host(forger: Forger, kind: str, seen: object) -> None:
    forger.records.setdefault(HOST, []).append([kind, forger.frame[1], seen])


def _hurry_one_frame(forger: Forger) -> None:
    _needs(not forger.plan.video)
    copies = forger.entries("udp", forger.plan.edges)
    _raise([copy for copy in copies if copy[-1] == forger.frame[-1]], 1, -12_000)


def _drop_viewer(forger: Forger) -> None:
    at_us = forger.entries("http-ts", [forger.edge])[100][1]
    forger.records[forger.edge].append(["connected", at_us + 1, "http-ts"])


def _rename_part(forger: Forger) -> None:
    forger.entries("hls_part", [forger.edge])[20][2] = "0-0.0.ts"


def _empty_part(forger: Forger) -> None:
    forger.entries("hls_part", [forger.edge])[20][4] = digest(EMPTY_PART)


def _two_segments_of_one_name(forger: Forger) -> None:
    for content in ("one", "another"):
        forger.add("hls_segment", "0-0.ts", [0, 0], content)


def _spoil_rtp(forger: Forger, position: int, value: object) -> None:
    frames = forger.entries("rtp", list(forger.plan.sites))
    frames[99][position] = value


def _mislead_doctor(forger: Forger, line: str) -> None:
    visits = [e for e in forger.entries("command", forger.plan.edges) if e[2] == ["doctor"]]
    _needs(visits and (line or any(fault.do == "drop_large" for fault in forger.plan.faults)))
    for visit in visits:
        visit[3:] = [int(bool(line)), line]


def _tell_of_a_pin(forger: Forger) -> None:
    pins = [f.words[1] for f in forger.plan.faults if f.do == "command" and f.words[0] == "pin"]
    _needs(pins)
    others = [edge for edge in forger.plan.edges if edge != pins[0]]
    controls = [e for e in forger.entries("log", others) if e[2]["event"] == "control"]
    _needs(controls)
    for control in controls:
        control[2]["message"] = f"{pins[0]} chooses its own relay"


def _hush_controls(forger: Forger) -> None:
    controls = [e for e in forger.entries("log", forger.plan.edges) if e[2]["event"] == "control"]
    _needs(controls)
    _erase(controls)


def _feed_revoked(forger: Forger) -> None:
    counts = forger.entries("bytes_received", forger.plan.edges[-1:])
    _raise(counts[-5:], 2, int(forger.plan.mbps * 1e6 / 8 / 10))


def _crown_both(forger: Forger) -> None:
    for source in SOURCES:
        forger.records[source].append(["log", forger.start_us + 8_000_000, {"event": "epoch"}])


def _fumble_takeovers(forger: Forger) -> None:
    faults = [f for f in forger.plan.faults if f.node in SOURCES and f.do in ("kill", "freeze")]
    times_us = [forger.start_us + f.at_s * 1e6 for f in faults if f.at_s > forger.plan.owed_from_s]
    _needs(times_us)
    for at_us in times_us:
        _erase([frame for frame in forger.frames if frame[1] > at_us + 100_000][:13])


def _delay_cut_overs(forger: Forger, frames: int) -> None:
    _needs(forger.plan.two_encoders and forger.plan.owed_from_s == WARM_UP_S)
    second = {entry[3] for entry in forger.entries(SENT[1], [STUDIO])}
    for at, (before, after) in enumerate(itertools.pairwise(forger.frames), 1):
        if (before[-1] in second) != (after[-1] in second):
            _erase(forger.frames[at : at + frames])


def _answer_health(forger: Forger, status: int) -> None:
    for entry in forger.entries("health", forger.plan.edges):
        entry[2] = entry[4] = status


def _hush_large_packets(forger: Forger) -> None:
    _needs(any(fault.do == "drop_large" for fault in forger.plan.faults))
    log = forger.entries("log", forger.plan.edges)
    _erase([entry for entry in log if NAMES_THE_SIZE.search(entry[2].get("message", ""))])


def _planned(forger: Forger, do: str) -> Fault:
    faults = [fault for fault in forger.plan.faults if fault.do == do]
    _needs(faults and forger.plan.owed_from_s == WARM_UP_S)
    return faults[0]


def _darken_twins(forger: Forger) -> None:
    copies = forger.entries("rtp", list(forger.plan.sites))
    at_us = forger.start_us + (forger.plan.owed_from_s + 1) * 1e6
    payload = next(copy[2] for copy in copies if copy[1] > at_us)
    _erase([copy for copy in copies if copy[2] == payload])


def _lose_one_during(forger: Forger, do: str) -> None:
    fault = _planned(forger, do)
    _needs(forger.plan.two_line_edges)
    frames = forger.entries("udp", forger.plan.two_line_edges[:1])
    _erase([frame for frame in frames if frame[1] > forger.start_us + (fault.at_s + 2) * 1e6][:1])


def _use_costly_line(forger: Forger) -> None:
    _planned(forger, "line_down")
    for second, entry in enumerate(forger.entries("costly_bytes", forger.plan.edges)):
        entry[2] += second * 125_000


def _lose_late_frames(forger: Forger) -> None:
    _planned(forger, "lossy_legs")
    edge = forger.plan.watched_edges[0]
    played = {entry[3] for entry in forger.entries("udp", [edge])}
    _erase([entry for entry in forger.entries("hls", [edge]) if entry[3] not in played])


def _spoil_second_feed(forger: Forger) -> None:
    _scramble(forger.entries(of_feed("udp", SECOND), [forger.edge])[99])


def _play_without_right(forger: Forger) -> None:
    forger.records[forger.plan.guest].append(list(forger.frame))


def _feed_without_right(forger: Forger) -> None:
    at_us = forger.start_us + (_planned(forger, "withdraw").at_s + 20) * 1e6
    counts = forger.entries("bytes_received", [forger.plan.guest])
    _raise([count for count in counts if count[1] > at_us], 2, 50_000)


def _show(forger: Forger, what: str, value: object) -> None:
    _planned(forger, "line_down")
    for _, _, changes in forger.entries("wall", SOURCES):
        changes.update({key: value for key in changes if key.startswith(what)})


def _restate(forger: Forger, column: str, by: int) -> None:
    (entry,) = forger.entries("command", [REPORTS])
    report = json.loads(entry[4])
    for row in report["sites"]:
        row[column] += by
    entry[4] = json.dumps(report)


def _pass_edits(forger: Forger) -> None:
    forger.entries("edited", [REPORTS])[0][3] = 0


_FORGERIES: list[tuple[str, str, Callable[[Forger], None]]] = [
    ("content", "a frame's bytes differ", lambda f: _scramble(f.frame)),
    ("content", "an HLS frame's bytes differ", lambda f: _scramble(f.entries("hls", [f.edge])[99])),
    ("order", "a frame is repeated", lambda f: f.add("udp", *f.frame[2:])),
    ("order", "two frames change places", _swap),
    ("window", "a frame is 10 ms late", lambda f: _raise([f.frame], 1, 10_000)),
    ("window", "a frame is 10 ms early", lambda f: _raise([f.frame], 1, -10_000)),
    ("window", "a frame's tail is 10 ms late", lambda f: _raise([f.frame], 2, 10_000)),
    ("skew", "one edge's clock is 20 ms off", lambda f: _raise(f.frames, 1, 20_000)),
    (
        "delay",
        "all edges are 20 ms late",
        lambda f: _raise(f.entries("udp", f.plan.edges), 1, 20_000),
    ),
    ("delay", "a punctual frame leaves every edge 12 ms early", _hurry_one_frame),
    ("gap log", "a frame vanishes unlogged", lambda f: _erase([f.frame])),
    ("gap log", "a played frame is logged as a gap", lambda f: _claim_gap(f, "")),
    ("gap log", "...or as one whose number was spent", lambda f: _claim_gap(f, NUMBER_SPENT)),
    ("gap log", "spent numbers are logged for no picture", _invent_spent),
    ("gap log", "a gap is logged between two pictures", _invent_gap),
    ("names", "one edge numbers a frame differently", _rename),
    ("names", "a new epoch's numbers step back at every edge", _step_back_everywhere),
    ("99.9%", "one frame in 500 vanishes", lambda f: _erase(f.frames[::500])),
    ("stall", "no stall is reported", lambda f: _erase(f.events("stall", f.plan.edges))),
    ("stall", "an edge runs dry unasked, and is silent", lambda f: _erase(f.frames[100:160])),
    ("recovery", "an edge is back after 2.2 s", _return_slowly),
    ("viewers", "a stream has holes", lambda f: _erase(f.entries("http-ts", [f.edge])[::300])),
    (
        "viewers",
        "a stream lags by 0.1 s",
        lambda f: _raise(f.entries("http-ts", [f.edge]), 1, 100_000),
    ),
    ("viewers", "a viewer is dropped", _drop_viewer),
    (
        "hls names",
        "a part differs at one edge",
        lambda f: _scramble(f.entries("hls_part", [f.edge])[20]),
    ),
    ("hls names", "a part has another name at one edge", _rename_part),
    ("hls names", "a part is empty at one edge", _empty_part),
    ("hls names", "a whole segment has two contents", _two_segments_of_one_name),
    ("viewers", "HLS lacks a part", lambda f: _erase(f.entries("hls", [f.edge])[99:111])),
    ("controls", "no control is logged", _hush_controls),
    ("controls", "an edge logs another's pin", _tell_of_a_pin),
    ("revoked", "a revoked edge plays on", _play_on_revoked),
    ("revoked", "a revoked edge is sent 0.1 s of the feed", _feed_revoked),
    ("one leader", "both sources lead", _crown_both),
    ("takeover", "a takeover costs 13 frames", _fumble_takeovers),
    ("cut-over", "a cut-over takes two seconds more", lambda f: _delay_cut_overs(f, 120)),
    ("cut-over", "a cut-over lacks its keyframe", lambda f: _delay_cut_overs(f, 1)),
    ("health", "a dark edge looks healthy", lambda f: _answer_health(f, 200)),
    ("health", "a playing edge looks sick", lambda f: _answer_health(f, 503)),
    ("large packets", "the path is not named", _hush_large_packets),
    ("doctor", "it finds nothing on a broken path", lambda f: _mislead_doctor(f, "")),
    ("doctor", "it condemns a sound path", lambda f: _mislead_doctor(f, "BROKEN size")),
    ("rtp", "an RTP frame's bytes differ", lambda f: _spoil_rtp(f, 2, "0" * 12)),
    ("rtp", "the sequence jumps", lambda f: _spoil_rtp(f, 4, -1)),
    ("rtp", "a stamp is not the encoder's", lambda f: _spoil_rtp(f, 5, -1)),
    ("twins", "one host's RTP headers differ", lambda f: _spoil_rtp(f, 3, "0" * 12)),
    ("site", "both hosts of a site lack a frame", _darken_twins),
    ("spares", "a dead line costs a frame", lambda f: _lose_one_during(f, "line_down")),
    ("spares", "a dead leg costs a frame", lambda f: _lose_one_during(f, "cut_leg")),
    ("costly line", "it always carries 1 Mbps", _use_costly_line),
    ("late waking", "a stall of 40 ms costs HLS a frame", _lose_late_frames),
    ("content", "a frame of the second feed differs", _spoil_second_feed),
    ("rights", "an edge plays a feed that is not its own", _play_without_right),
    ("rights", "an edge with no right is sent the feed", _feed_without_right),
    ("missed alarm", "no site is ever dark", lambda f: _show(f, "site", ["live", "info", 2, 0])),
    ("missed alarm", "no line is ever dead", lambda f: _show(f, "lines", [False, False])),
    ("missed alarm", "no leg is ever down", lambda f: _show(f, "legs", [False, False])),
    ("false alarm", "every site is dark", lambda f: _show(f, "site", ["stalled", "error", 0, 0])),
    ("false alarm", "every node is silent", lambda f: _show(f, "node", "silent")),
    ("report", "a site's frames are called missed", lambda f: _restate(f, "frames_missed", 10**6)),
    ("report", "ten seconds are left out", lambda f: _restate(f, "unrecorded_seconds", -10)),
    ("seal", "an edited record passes", _pass_edits),
    ("report", "the report claims a frame too many", _flatter),
    ("crash", "a node ends by itself", lambda f: f.add("crashed", "forged")),
    ("record", "a record breaks off", lambda f: _erase(f.entries("end", [f.edge]))),
    (
        "uplink",
        "the source sends too much",
        lambda f: _raise(f.entries("bytes_sent", SOURCES)[9:10], 2, 20_000_000),
    ),
    ("wire", "a packet is too large", lambda f: _add_at_host(f, "oversized", SOURCES)),
    (
        "wire",
        "the feed is in the clear",
        lambda f: _add_at_host(f, "wire", dict.fromkeys(_WIRE_TOTALS, 1)),
    ),
]


def _outcome(folder: Path, honest: dict[str, list[str]], number: int) -> str:
    check, _, forge = _FORGERIES[number]
    forger = Forger(folder)
    try:
        forge(forger)
    except NotInThisRun:
        return "not in run"
    breaches = judge(forger.plan, forger.records).breaches
    return "caught" if set(breaches[check]) - set(honest[check]) else "NOT CAUGHT"


def every_forgery_is_caught(folder: Path) -> bool:
    honest = judge(load_plan(folder), read_records(folder)).breaches
    with ProcessPoolExecutor(min(len(os.sched_getaffinity(0)), _MOST_WORKERS)) as pool:
        outcomes = list(pool.map(partial(_outcome, folder, honest), range(len(_FORGERIES))))
    for outcome, (check, what, _) in zip(outcomes, _FORGERIES):
        print(f"{outcome:12}{check:15}{what}")
    return "NOT CAUGHT" not in outcomes
