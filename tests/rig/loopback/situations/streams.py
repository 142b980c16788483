"""Faults of a source or its input, and what must come out of the edge all the same."""

import time
from pathlib import Path
from typing import NoReturn

from ...case import CONTROL, verdict
from ...threads import later
from ...ts import PACKET, Frames, frames
from ..chain import Chain
from ..desk import host, start
from ..encoders import Send, play, rtp, udp
from ..sandbox import firewall

_LONGEST_CUT_S = 1.5


def cut_off_leader(seconds_after_takeover: float) -> None:
    firewall("udp dport 7000 drop", "udp sport 7000 drop")
    while "leading from" not in Path("standby.log").read_text():
        time.sleep(0.005)
    time.sleep(seconds_after_takeover)
    firewall()


def judge_sound_after_cold_takeover(rig: Chain, feed: Frames, named_by: int = PACKET) -> NoReturn:
    """The edge's recording, all.ts, holds the feed's pieces in order and once, but for one logged cut.

    A piece is known by its first `named_by` bytes."""
    places = {frame[:named_by]: n for n, (_, frame) in enumerate(feed)}
    order = [places.get(frame[:named_by], 0) for _, frame in frames(Path("all.ts").read_bytes())]
    lost, twice = len(feed) - len(set(order)), len(order) - len(set(order))
    steps = [(a, b) for a, b in zip(order, order[1:]) if b != a + 1]
    # The first piece that is lost may have begun well before the cut.
    longest_s = max((feed[b - 1][0] - feed[a + 1][0] for a, b in steps if b > a), default=0)
    is_in_order = order == sorted(set(order)) and (order[0], order[-1]) == (0, len(feed) - 1)
    verdict(
        is_in_order and len(steps) <= 1 and longest_s <= _LONGEST_CUT_S and bool(lost) == bool(rig.gaps()) and lost <= rig.gaps(),
        f"{lost} of {len(feed)} pieces of sound were not played, or "
        f"{lost * feed[-1][0] / len(feed):.2f} s, and {twice} twice; steps: {steps}; "
        f"{rig.gaps()} frames were logged as gaps",
    )


def judge_return_after_source_is_killed(rig: Chain, feed: Frames, send: Send) -> NoReturn:
    """It is killed 6 s into the feed, or stopped in a control run, and started again at once."""

    def restart() -> None:
        if CONTROL:
            rig.nodes["source"].terminate()
            rig.nodes["source"].wait()
        rig.restart("source")

    later(6, restart)
    play(feed, send)
    time.sleep(2)
    dark = max(b - a for a, b in zip(rig.sink.times, rig.sink.times[1:]))
    verdict(rig.alive() and dark <= 2, f"the edge was dark for {dark:.1f} s")


def judge_that_only_whole_frames_play(
    rig: Chain, feed: Frames, datagrams: Frames, lost: set[int]
) -> NoReturn:
    """Sends the datagrams but for the lost. What the edge records in all.ts is whole, or logged."""
    send, numbers = udp(), iter(range(len(datagrams)))
    play(datagrams, rtp(lambda datagram: next(numbers) in lost or send(datagram)))
    time.sleep(2.5)
    played = Path("all.ts").read_bytes()
    whole = [data for _, data in feed if data in played]
    foreign, missing = len(played) - sum(map(len, whole)), len(feed) - len(whole)
    verdict(
        rig.alive() and not foreign and rig.gaps() >= missing,
        f"{foreign} bytes were played that are in no whole frame; {missing} frames were not played, "
        f"and {rig.gaps()} were logged as gaps",
    )


def start_programme() -> None:
    """A source with the feeds `high` (port 5000) and `low` (5002), served as the programme `match`."""
    inputs = '[feeds]\nhigh.input = "rtp://127.0.0.1:5000"\nlow.input = "rtp://127.0.0.1:5002"'
    host("source", "source", f'listen = "127.0.0.1:7000"\n{inputs}', "--feed", "high", "--feed", "low")
    viewers = '[viewers]\nlisten = "127.0.0.1:8080"\nopen = true\nthreads = 1\n'
    viewers += 'programmes = { match = ["high", "low"] }\n'
    host("edge", "edge", f'join = ["127.0.0.1:7000"]\n{viewers}[feeds.high]\n[feeds.low]')
    start("source", "edge")
    time.sleep(2.5)
