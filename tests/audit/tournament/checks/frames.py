"""What decoders and takers got: the encoder's bytes, in order, on time and alike everywhere."""

import itertools
from collections import defaultdict
from collections.abc import Iterable

from ...checks.verdict import Verdict
from .. import damage
from ..record import LATENCY_S, Record, is_within
from ..stream import FPS, LANGUAGES, NULL_PID, TABLE_PIDS, Frame, Other

# In true time: the edge's window of 8 ms, and as much again for the error of its clock.
_WINDOW_S = 0.016
_MOST_SKEW_S = 0.0167


def is_unjudged(record: Record, feed: str, at: float) -> bool:
    """Whether what was due to be played then may have been harmed without a mark."""
    return feed == record.damaged and damage.MARKED_UNTIL / FPS < at < damage.LAST / FPS + 4


def selected(others: Iterable[Other], languages: Iterable[str] = LANGUAGES) -> list[Other]:
    return [one for one in others if one[0] not in (*TABLE_PIDS, NULL_PID) and one[2] in ("", *languages)]


def fault_in(record: Record, feed: str, frame: Frame, languages: Iterable[str] | None = None) -> str:
    """With `languages`, the tables may be others than the encoder's."""
    sent = record.source_of(frame)
    if not sent:
        return "bytes outside any picture" if selected(frame.others) else ""
    if frame.encoder % 100 != record.feeds.index(feed) or frame.video_crc != sent.frame.video_crc:
        return f"picture {frame.number} is not the encoder's"
    got, wanted = list(frame.others), list(sent.frame.others)
    if languages is not None:
        got, wanted = selected(got), selected(wanted, languages)
    elif [pid for pid, _, _ in got[len(wanted) :]] == list(TABLE_PIDS):
        del got[len(wanted) :]  # They open the encoder's next run.
    lost_input = any(f["what"] == "input" for f in record.faults_near(sent.frame.at - 0.1, sent.frame.at + 0.1))
    may_lack = lost_input or feed == record.damaged
    if got == wanted or (may_lack and set(got) <= set(wanted)):
        return ""
    return f"picture {frame.number} has {[hex(one[0]) for one in got]} for {[hex(one[0]) for one in wanted]}"


def check_content(record: Record, verdict: Verdict) -> None:
    count = 0
    for (edge, kind, feed), frames in record.frames.items():
        audio = record.takers.get(kind, {}).get("audio")
        # SRT cuts a frame where its connection breaks.
        broken = record.troubles(edge, 0.5, 3) if audio else []
        where, last = f"{edge}/{kind}/{feed}", -1
        for frame in (one for one in frames if not is_unjudged(record, feed, one.at)):
            count += 1
            if (fault := fault_in(record, feed, frame, audio)) and not is_within(frame.at, broken):
                verdict.breach("content", where, frame.at, f"{fault} {record.around(frame.at)}")
            if audio and (foreign := {one[2] for one in frame.others} & set(LANGUAGES) - set(audio)):
                verdict.breach("languages", where, frame.at, f"it got {foreign}")
            if 0 <= frame.number <= last:
                verdict.breach("order", where, frame.at, f"{frame.number} after {last} {record.around(frame.at)}")
            last = max(last, frame.number)
    verdict.figures["frames checked"] = str(count)


def _was_held_up(record: Record, edge: str, at: float) -> bool:
    return any(line["event"] == "late" and -0.1 < line["at"] - at < 2 for line in record.logs[edge])


def check_times(record: Record, verdict: Verdict) -> None:
    """Capture lies between when a picture was due to leave the encoder and when it did."""
    moments: dict[tuple[str, int], dict[str, Frame]] = defaultdict(dict)
    for (edge, kind, feed), frames in record.frames.items():
        for frame in frames if kind == "udp" else ():
            if (sent := record.source_of(frame)) and not is_unjudged(record, feed, frame.at):
                moments[feed, frame.number][edge] = frame
                off_s = frame.at - sent.frame.at - LATENCY_S
                if not -_WINDOW_S < off_s < sent.late_s + _WINDOW_S:
                    name = "window, through host stalls" if _was_held_up(record, edge, frame.at) else "window"
                    verdict.breach(name, f"{edge}/{feed}", frame.at, f"{off_s * 1000:+.0f} ms {record.around(frame.at)}")
    most_s = 0.0
    for (feed, number), by_edge in moments.items():
        times = [frame.at for frame in by_edge.values()]
        most_s = max(most_s, skew_s := max(times) - min(times))
        if len({frame.encoder for frame in by_edge.values()}) > 1:
            verdict.breach("lease", feed, min(times), f"sites air two encoders' pictures for moment {number}")
        elif skew_s > _MOST_SKEW_S:
            stalled = any(_was_held_up(record, edge, frame.at) for edge, frame in by_edge.items())
            what = f"{skew_s * 1000:.0f} ms {record.around(min(times))}"
            verdict.breach("skew" + ", through host stalls" * stalled, feed, min(times), what)
    verdict.figures["skew at most"] = f"{most_s * 1000:.1f} ms"


def check_rtp(record: Record, verdict: Verdict) -> None:
    headers: dict[tuple[str, int, int], set[bytes]] = defaultdict(set)
    for (edge, kind, feed), frames in record.frames.items():
        pictures = [one for one in frames if kind == "rtp" and one.number >= 0 and not is_unjudged(record, feed, one.at)]
        for frame in pictures:
            headers[feed, frame.encoder, frame.number].add(frame.rtp)
        for one, following in itertools.pairwise(pictures):
            step = (int.from_bytes(following.rtp[2:4]) - int.from_bytes(one.rtp[2:4])) % 2**16
            if not 0 < step < 2**15 and following.at - one.at < 20:
                verdict.breach("rtp", f"{edge}/{feed}", following.at, f"a step of {step} {record.around(following.at)}")
    for (feed, encoder, number), found in headers.items():
        if len(found) > 1:
            at = record.sent[encoder][number].frame.at + LATENCY_S
            verdict.breach("twins", feed, at, f"picture {number} has two RTP headers {record.around(at)}")
