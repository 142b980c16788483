"""Frames leave at capture + the latency, and at the same moment everywhere.

An edge's synchronized clock cannot be read from outside, and nor can the smoothed capture time. So
a frame's deadline is taken from the middle edge, and held to what the encoder's time allows; an
edge's clock error is its median distance from the middle edge over the second around the frame.
"""

from collections import defaultdict
from statistics import median

from ..generated import FPS
from ..plan import SOURCES, STUDIO
from ..studio import generated_numbers
from .evidence import Evidence, Life, Output
from .names import name_frames
from .verdict import Verdict

_WINDOW_S = 0.008
_SKEW_S = 0.0167
_SMOOTHING_S = 0.050
_TIMER_PERIOD_S = 0.002
_LATE_LOGGED_S = 1.1  # A warning that repeats is written once a second.
_BY_HOST = ", through host stalls"
_SRT_CALLER_S = 0.008  # It stamps packets as it reads them, which in a burst takes a while.


# Two sources that lead at once each give a picture a capture time of their own.
Version = tuple[int, int]  # The frame's index, and its epoch.


def _versions(evidence: Evidence, life: Life) -> list[Version]:
    epochs = [epoch for epoch, _ in name_frames(evidence, life)] or [0] * len(life.played)
    return [(output.index, epoch) for output, epoch in zip(life.played, epochs)]


def _spread(values: list[float]) -> str:
    ordered = sorted(values) or [0.0]
    low, middle, high, most = (
        ordered[int(share * (len(ordered) - 1))] * 1000 for share in (0, 0.5, 0.99, 1)
    )
    return f"least {low:.2f}, median {middle:.2f}, p99 {high:.2f}, most {most:.2f} ms"


def _host_note(evidence: Evidence, node: str, at_s: float) -> str:
    # One processor is enough here: it can stop a thread in the middle of its write.
    stalled = any(s.start_s - 0.002 < at_s < s.end_s + 0.005 for s in evidence.host_stalls[node])
    return " (the host had stalled)" if stalled else ""


def _was_held_up(evidence: Evidence, edge: str, output: Output, late_s: float) -> bool:
    """The edge owned up to a late write, and our timer saw a processor stop for the excess."""
    lines = (line for life in evidence.lives[edge] for line in life.events("late"))
    return any(-0.1 < at_s - output.last_s < _LATE_LOGGED_S for at_s, _ in lines) and any(
        stall.overlaps(output.last_s - 0.005, output.last_s + 0.002)
        and stall.end_s - stall.start_s > late_s - _WINDOW_S - _TIMER_PERIOD_S
        for stall in evidence.host_stalls[edge]
    )


def _check_window(
    evidence: Evidence, life: Life, middle_s: dict[Version, float], verdict: Verdict
) -> list[float]:
    middles_s = [middle_s[version] for version in _versions(evidence, life)]
    offsets = [output.first_s - at_s for output, at_s in zip(life.played, middles_s)]
    errors = []
    for at, output in enumerate(life.played):
        deadline_s = middles_s[at] + median(offsets[max(0, at - 30) : at + 31])
        errors.append(max(output.first_s - deadline_s, output.last_s - deadline_s, key=abs))
        if abs(errors[-1]) > _WINDOW_S:
            what = f"frame {output.index} left {errors[-1] * 1000:+.1f} ms from its deadline"
            what += evidence.main_thread_note(life.node, deadline_s, output.last_s)
            by_host = errors[-1] > 0 and _was_held_up(evidence, life.node, output, errors[-1])
            verdict.breach("window" + _BY_HOST * by_host, life.node, output.first_s, what)
    return errors


def _check_delay(evidence: Evidence, middle_s: dict[Version, float], verdict: Verdict) -> None:
    errors = []
    # If the encoder was held up while it sent a frame, the frame left at some time within that.
    held_up_s = {entry[1]: entry[2] / 1e6 for entry in evidence.entries(STUDIO, "held_up")}
    # Capture time is when the frame reached the source, and the way there can be busy.
    for _, arrived_s, sent_us in (e for s in SOURCES for e in evidence.entries(s, "arrived")):
        sent_s = (sent_us - evidence.start_us) / 1e6
        held_up_s[sent_s] = max(held_up_s.get(sent_s, 0), arrived_s - sent_s)
    numbers = generated_numbers(evidence.plan)
    for (index, _), at_s in middle_s.items():
        delay_s = at_s - evidence.captured_s[index]
        errors.append(min((delay_s - latency for latency in evidence.latencies(index)), key=abs))
        doubt_s = held_up_s.get(evidence.captured_s[index], 0)
        doubt_s += _SRT_CALLER_S * (evidence.plan.input == "srt")
        # Smoothing can take back only what the encoder was late by, where that is known.
        late_s = evidence.captured_s[index] - numbers[index] / FPS if not evidence.plan.video else 1
        if not -min(late_s, _SMOOTHING_S) - _WINDOW_S <= errors[-1] <= _WINDOW_S + doubt_s:
            what = f"frame {index} left {delay_s * 1000:.1f} ms after the encoder sent it"
            verdict.breach(
                "delay",
                "the middle edge",
                at_s,
                what
                + (
                    _host_note(evidence, STUDIO, evidence.captured_s[index] + errors[-1])
                    or _host_note(evidence, STUDIO, at_s)
                ),
            )
    # A punctual encoder needs no smoothing, so there the usual delay must be the latency itself.
    if errors and not evidence.plan.video and abs(median(errors)) > _WINDOW_S:
        verdict.breach(
            "delay", "the middle edge", 0, f"usually {median(errors) * 1000:+.1f} ms off"
        )
    verdict.figures["delay less the latency"] = _spread(errors)


def check_timing(evidence: Evidence, verdict: Verdict) -> None:
    copies: dict[int, list[tuple[Output, str]]] = defaultdict(list)
    times_s: dict[Version, list[float]] = defaultdict(list)
    for life in evidence.edge_lives():
        for output, version in zip(life.played, _versions(evidence, life)):
            copies[output.index].append((output, life.node))
            times_s[version].append(output.first_s)
    middle_s = {version: median(times) for version, times in sorted(times_s.items())}
    _check_delay(evidence, middle_s, verdict)
    errors = [
        e
        for life in evidence.edge_lives()
        for e in _check_window(evidence, life, middle_s, verdict)
    ]
    verdict.figures["output by the edge's clock"] = _spread(errors)
    skews = []
    for index, outputs in sorted(copies.items()):
        (first, early), (last, late) = (
            pick(outputs, key=lambda o: o[0].first_s) for pick in (min, max)
        )
        skews.append(last.first_s - first.first_s)
        if skews[-1] > _SKEW_S:
            what = f"frame {index} left {skews[-1] * 1000:.1f} ms after it left {early}"
            by_host = _was_held_up(evidence, late, last, skews[-1] - _WINDOW_S)
            verdict.breach("skew" + _BY_HOST * by_host, late, last.first_s, what)
    verdict.figures["skew of a frame"] = _spread(skews)
    if bound_ms := max(evidence.true_time_bounds_ms):
        verdict.figures[
            "true time is good to"
        ] = f"median {median(evidence.true_time_bounds_ms):.2f}, worst {bound_ms:.2f} ms"
