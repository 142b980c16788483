"""Decoders and viewers get the encoder's frames: whole, in order, and once."""

import bisect
import hashlib
import itertools
from statistics import median

from ..frames import EMPTY_PART, digest
from .evidence import Evidence, Output
from .names import gap_causes, name_frames
from .owed import HOST_CAUSE, is_excused
from .verdict import Verdict

_ONLY_TABLES = hashlib.sha256().hexdigest()[:12]
# Around a frame that the edge lacks, viewers lose a part before it and the rest until a keyframe.
_SPOILED_BEFORE, _SPOILED_AFTER = 18, 78
_SHORT_STALL_FRAMES = 4  # Well inside an SRT receiver's buffer of 120 ms.
_LONG_FREEZE_S = 0.12
# A part of 200 ms, or SRT's latency of 120 ms, and 50 ms for our receivers.
_USUAL_LAG_S = {"http-ts": 0.05, "hls": 0.25, "srt": 0.17}


def _check_order(node: str, stream: str, outputs: list[Output], verdict: Verdict) -> None:
    for before, after in itertools.pairwise(outputs):
        if after.index < before.index + (after.encoder == before.encoder):
            verdict.breach(
                "order", node, after.first_s, f"{stream}: frame {after.index} after {before.index}"
            )


def check_decoders(evidence: Evidence, verdict: Verdict) -> None:
    for edge in evidence.plan.edges:
        lives = evidence.lives[edge]
        _check_order(edge, "udp", [output for life in lives for output in life.played], verdict)
        for life in lives:
            for output in life.strange:
                # No program can finish a frame that it was sending as it was killed.
                say = verdict.note if abs(output.first_s - life.end_s) < 0.002 else verdict.breach
                say("content", edge, output.first_s, "udp: not one of the encoder's frames")
    verdict.figures["frames sent"] = str(len(evidence.captured_s))
    verdict.figures["frames at decoders"] = str(
        sum(len(life.played) for life in evidence.edge_lives())
    )


def _connections(evidence: Evidence, edge: str, stream: str) -> list[list[Output]]:
    connections: list[list[Output]] = [[]]
    for kind, at_s, *fields in evidence.entries(edge, stream, "connected"):
        if kind == stream and fields[-1] != _ONLY_TABLES:
            connections[-1].append(evidence.identify(fields[-1], at_s, at_s, stream == "srt"))
        elif fields == [stream]:
            connections.append([])
    return [connection for connection in connections if connection]


def _breaks(evidence: Evidence, edge: str) -> list[tuple[int, int]]:
    """Pairs of frames between which the edge missed some, paused, or changed epoch."""
    return [
        (before.index, after.index)
        for life in evidence.lives[edge]
        for (before, old), (after, new) in itertools.pairwise(
            zip(life.played, name_frames(evidence, life))
        )
        if after.index != before.index + 1 or after.first_s - before.first_s > 1 or old[0] != new[0]
    ]


def _check_reconnections(
    evidence: Evidence, edge: str, stream: str, breaks: list[tuple[int, int]], verdict: Verdict
) -> None:
    """A viewer is let go only by an edge that stops, or in HLS by one that lacks a part."""
    stops = [o for o in evidence.outages[edge] if o.kind in ("process", "freeze", "unreachable")]
    for old, new in itertools.pairwise(_connections(evidence, edge, stream)):
        last, first = old[-1], new[0]
        lacks_part = stream == "hls" and any(
            a - _SPOILED_BEFORE <= first.index and last.index <= b + _SPOILED_AFTER
            for a, b in breaks
        )
        if not lacks_part and not any(o.overlaps(last.first_s - 1, first.first_s) for o in stops):
            verdict.breach("viewers", edge, last.first_s, f"{stream}: dropped for no reason")


def _check_hls_names(evidence: Evidence, verdict: Verdict) -> None:
    """A part or segment has one name, one place and one content, wherever it is fetched."""
    seen: dict[tuple[str, str], list[object]] = {}
    kinds = "hls_part", "hls_segment"
    fetches = [(e, p) for e in evidence.plan.edges for p in evidence.entries(e, *kinds)]
    for edge, (kind, at_s, *part) in fetches:
        # Empty parts are all alike. One that stands in for a frame shows as that frame's lack.
        for key in part[:2] if part[2] == digest(EMPTY_PART) else part:
            if (other := seen.setdefault((kind, str(key)), part)) != part:
                verdict.breach("hls names", edge, at_s, f"{part} is {other} elsewhere")
                break
    names = len({part[2] for _, part in fetches})
    verdict.figures["HLS parts compared"] = f"{len(fetches)} fetches of {names} names"


def _check_stream(evidence: Evidence, edge: str, stream: str, verdict: Verdict) -> tuple[int, int]:
    played = {o.index: o.first_s for life in evidence.lives[edge] for o in life.played}
    indexes, breaks = sorted(played), _breaks(evidence, edge)
    _check_reconnections(evidence, edge, stream, breaks, verdict)
    dropped_s = [at_s for life in evidence.lives[edge] for at_s, _ in life.events("output_gap")]
    received, lags_s = 0, []
    for connection in _connections(evidence, edge, stream):
        known = [output for output in connection if output.index >= 0]
        received += len(known)
        lags_s += [o.first_s - played[o.index] for o in known if o.index in played]
        _check_order(edge, stream, known, verdict)
        for output in connection:
            if output.index < 0:
                verdict.breach(
                    "content", edge, output.first_s, f"{stream}: not one of the encoder's frames"
                )
            elif output.first_s < played.get(output.index, 0) - 0.008:
                verdict.breach("viewers", edge, output.first_s, f"{stream}: ahead of the decoder")
        for before, after in itertools.pairwise(known):
            lost = indexes[
                bisect.bisect(indexes, before.index) : bisect.bisect_left(indexes, after.index)
            ]
            unexplained = [
                played[index]
                for index in lost
                if not any(a - _SPOILED_BEFORE <= index <= b + _SPOILED_AFTER for a, b in breaks)
            ]
            if unexplained:
                what = f"{stream}: lacks {len(unexplained)} frames that the decoder got"
                if stream == "srt" and any(0 < at_s - unexplained[0] < 2 for at_s in dropped_s):
                    what += " (the edge logged output_gap)"
                verdict.breach("viewers", edge, unexplained[0], what)
    if lags_s and median(lags_s) > _USUAL_LAG_S[stream]:
        verdict.breach("viewers", edge, 0, f"{stream}: usually {median(lags_s):.3f} s behind")
    if received < len(played) / 2:
        verdict.breach("viewers", edge, 0, f"{stream}: got only {received} of {len(played)} frames")
    return received, len(played)


def _check_late_wakings(evidence: Evidence, edge: str, stream: str, verdict: Verdict) -> None:
    """A stall of the host costs only the outputs that are timed by the write."""
    got = {o.index for connection in _connections(evidence, edge, stream) for o in connection}
    # After a long freeze an edge gives this cause to every frame that it lacks, and owes none.
    freezes = [o for o in evidence.outages[edge] if o.kind == "freeze"]
    long_freezes = [o for o in freezes if o.end_s - o.start_s > _LONG_FREEZE_S]
    for life in evidence.lives[edge]:
        causes = gap_causes(evidence, life)
        for before, after in itertools.pairwise(life.played):
            skipped = range(before.index + 1, after.index)
            is_short = len(skipped) <= _SHORT_STALL_FRAMES
            is_short = is_short and not is_excused(long_freezes, after.first_s)
            if not is_short or any(causes.get(index) != HOST_CAUSE for index in skipped):
                continue
            # A part ends with frames that come after the stall, and one of those may be lost.
            rest = range(after.index, after.index + _SPOILED_BEFORE)
            is_whole = all(causes.get(i, HOST_CAUSE) == HOST_CAUSE for i in rest)
            was_watching = before.index - _SPOILED_BEFORE in got and after.first_s < life.end_s - 1
            if skipped and is_whole and was_watching and not got.issuperset(skipped):
                what = f"{stream}: lacks frames that only a late waking kept from UDP"
                what += evidence.main_thread_note(edge, before.first_s, after.first_s + 0.3)
                verdict.breach("late waking", edge, before.first_s, what)


def check_viewers(evidence: Evidence, verdict: Verdict) -> None:
    if not evidence.plan.watched_edges:
        return
    _check_hls_names(evidence, verdict)
    for stream in ["http-ts", "hls"] + ["srt"] * evidence.plan.srt:
        for edge in evidence.plan.watched_edges:
            _check_late_wakings(evidence, edge, stream, verdict)
        counts = [
            _check_stream(evidence, edge, stream, verdict) for edge in evidence.plan.watched_edges
        ]
        received, played = map(sum, zip(*counts))
        verdict.figures[
            f"frames by {stream}"
        ] = f"{received} of the {played} that their edges played"
