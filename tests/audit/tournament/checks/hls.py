"""What viewers got: segments, their languages, and the playlists' cues."""

import itertools
import re
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime

from ...checks.verdict import Verdict
from ..record import Record, is_within
from ..stream import FPS, LANGUAGES, SOUND_PIDS, Frame
from .frames import fault_in, is_unjudged

_LINE = re.compile(r'(#EXT[A-Z0-9-]+(:[^"\r]*("[^"\r]*"[^"\r]*)*)?|[\w~./?=&-]*)', re.A)
_MOST_DATE_ERROR_S = 0.002


def _segments(record: Record, edge: str, feed: str) -> dict[str, list[Frame]]:
    """The pictures in each file that the edge served."""
    files = record.fetched.get((edge, "media", feed), [])
    return {name: [Frame(*one) for one in frames if one[1] >= 0] for _, name, _, frames in files}


def _languages(record: Record, edge: str) -> tuple[str, ...]:
    return tuple(record.plan["edges"][edge]["viewers"].get("audio", LANGUAGES))


def check_files(record: Record, verdict: Verdict) -> None:
    contents: dict[tuple[str, str, tuple[str, ...]], dict[int, float]] = defaultdict(dict)
    count = sounds = 0
    for (edge, kind, feed), files in record.fetched.items():
        segments, chosen = _segments(record, edge, feed), _languages(record, edge)
        for at, name, crc, inside in files if kind != "playlist" else ():
            contents[feed, name, chosen][crc], count = at, count + 1
            where = f"{edge}/{feed}/{name}"
            if is_unjudged(record, feed, at) or is_unjudged(record, feed, at - 12):
                continue
            if kind == "media":
                frames = [Frame(*one) for one in inside]
                numbers = [frame.number for frame in frames if frame.number >= 0]
                faults = [fault for frame in frames if (fault := fault_in(record, feed, frame, chosen))]
                if foreign := {one[2] for frame in frames for one in frame.others} & set(LANGUAGES) - set(chosen):
                    verdict.breach("languages", where, at, f"it has {foreign}")
                if faults or (numbers and numbers != list(range(numbers[0], numbers[-1] + 1))):
                    verdict.breach("hls content", where, at, f"{faults[:2] or numbers} {record.around(at)}")
                continue
            folder, _, segment = name.partition("/")
            language, sounds = folder.removeprefix("~sound-"), sounds + 1
            got = [one for one in inside if one[0] in SOUND_PIDS]
            wanted = [one for frame in segments.get(segment, []) for one in frame.others if one[2] == language]
            # A rendition is silent from where its language leaves its PID until the segment's end.
            wanted = list(itertools.takewhile(lambda one: one[0] == wanted[0][0], wanted))
            if {one[2] for one in got} - {language} or (segment in segments and got != wanted):
                found = sorted({one[2] for one in got})
                verdict.breach("hls languages", where, at, f"{len(got)} packets of {found}, for {len(wanted)}")
    for (feed, name, _), by_crc in contents.items():
        if len(by_crc) > 1:
            at = min(by_crc.values())
            verdict.breach("hls names", f"{feed}/{name}", at, f"it has two contents {record.around(at)}")
    verdict.figures["HLS files checked"] = f"{count}, of which {sounds} of one language"


def _playlists(record: Record) -> Iterator[tuple[str, str, float, str, str]]:
    for (edge, kind, feed), fetched in record.fetched.items():
        for at, path, text in fetched if kind == "playlist" else ():
            yield edge, feed, at, path, text


def check_playlists(record: Record, verdict: Verdict) -> None:
    for edge, feed, at, path, text in _playlists(record):
        if odd := [line for line in text.split("\n") if not (_LINE.fullmatch(line) and line.isascii())]:
            verdict.breach("hls playlist", f"{edge}/{feed}/{path}", at, repr(odd[0]))
        declared = re.findall(r'TYPE=AUDIO.*LANGUAGE="(\w+)"', text)
        is_judged = path == "main.m3u8" and "AUDIO" in text and feed != record.damaged
        if is_judged and (tuple(declared) != _languages(record, edge) or "CC1" not in text):
            verdict.breach("hls languages", f"{edge}/{feed}", at, f"it declares {declared}, or no captions")


def _attributes(tag: str) -> dict[str, str]:
    return {name: value.strip('"') for name, value in re.findall(r'([A-Z0-9-]+)=("[^"]*"|[^,]*)', tag)}


def check_cues_stay(record: Record, verdict: Verdict) -> None:
    """A tag stays until its time has left the playlist, unless that starts afresh."""
    last: dict[tuple[str, str, str], str] = {}
    for edge, feed, at, path, text in _playlists(record):
        before, last[edge, feed, path] = last.get((edge, feed, path), ""), text
        first = re.search("#EXT-X-PROGRAM-DATE-TIME:(.*)", text)
        if not first or first[0] not in before or is_within(at, record.troubles(edge, 0, 8)) or feed == record.damaged:
            continue
        for tag in (tag for tag in re.findall("#EXT-X-DATERANGE:(.*)", before) if tag not in text):
            its = _attributes(tag)
            ends_s = datetime.fromisoformat(its["START-DATE"]).timestamp() + float(its.get("PLANNED-DURATION", 0))
            if ends_s > datetime.fromisoformat(first[1]).timestamp() + _MOST_DATE_ERROR_S:
                verdict.breach("cues", f"{edge}/{feed}/{path}", at, f"{its['ID']} has gone before its time")


def check_cues(record: Record, verdict: Verdict) -> None:
    """Each cue in a listed segment has a tag with its bytes, its kind, its length and its picture's date."""
    tags: dict[tuple[str, str], set[str]] = defaultdict(set)
    served = {(edge, feed): _segments(record, edge, feed) for edge, _, feed in record.fetched}
    wrong: dict[tuple[str, str], float] = {}
    for edge, feed, at, path, text in _playlists(record):
        if "~sound" in path or is_unjudged(record, feed, at) or is_unjudged(record, feed, at - 45):
            continue
        upgrades = [event["until"] for event in record.of_kind("upgrade") if edge in event["nodes"]]
        if at < min(upgrades, default=0):
            continue  # The last release may list no cues.
        listed = re.findall("#EXT-X-DATERANGE:(.*)", text)
        by_bytes = {tag.rpartition("=0x")[2]: _attributes(tag) for tag in listed}
        for tag in listed:
            tags[feed, _attributes(tag)["ID"]].add(tag)
        if len({_attributes(tag)["ID"] for tag in listed}) < len(listed):
            wrong.setdefault((f"{edge}/{feed}", "an ID is listed twice"), at)
        for block in text.split("#EXT-X-PROGRAM-DATE-TIME:")[1:]:
            name = re.search(r"#EXTINF:.*\n(\S+)", block)
            frames = served[edge, feed].get(name[1], []) if name else []
            for sent in filter(None, map(record.source_of, frames)):
                if not (cue := sent.cue):
                    continue
                tag = by_bytes.get(cue.section.hex().upper())
                date_s = datetime.fromisoformat(block.split("\n")[0]).timestamp()
                date_s += (cue.picture - frames[0].number) / FPS
                if not tag or not cue.attribute:
                    fault = "is missing" * bool(cue.attribute) + "is a heartbeat" * bool(tag)
                elif abs(off_s := datetime.fromisoformat(tag["START-DATE"]).timestamp() - date_s) > _MOST_DATE_ERROR_S:
                    fault = f"is {off_s:+.3f} s off"
                else:
                    length = float(tag["PLANNED-DURATION"]) if "PLANNED-DURATION" in tag else None
                    is_right = f"SCTE35-{cue.attribute}" in tag and length == cue.seconds
                    fault = "" if is_right else f"is {tag}"
                if fault:
                    wrong.setdefault((f"{edge}/{feed}", f"the cue in picture {sent.frame.number} {fault}"), at)
    for (where, what), at in wrong.items():
        verdict.breach("cues", where, at, f"{what} {record.around(at)}")
    for (feed, its_id), found in tags.items():
        if len(found) > 1:
            verdict.breach("cues", feed, 0, f"{its_id} has two tags: {[tag[:70] for tag in found]}")
    verdict.figures["cues checked"] = str(len(tags))
