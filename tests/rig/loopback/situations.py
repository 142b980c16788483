"""Beginnings and endings that several cases share."""

import json
import re
import time
from pathlib import Path
from typing import NoReturn

from ..case import verdict
from ..ts import PACKET, Frames, frames
from .chain import Chain
from .decoders import Result, Sink
from .desk import file, host, must, run, start
from .encoders import play, udp


def admit_two_sides(*edges: str) -> list[Sink]:
    """By hand: `source` with the relay `north`, and `standby` with `south`. The edges join north."""
    sides = ("source", "north", 7000, 7003, 5000), ("standby", "south", 7003, 7000, 5001)
    for source, relay, port, other, input_port in sides:
        feed = f'input = "udp://127.0.0.1:{input_port}"\n'
        host("source", source, feed + _server(port, other, port + 1))
        host("relay", relay, _server(port + 1, port, other))
    for n, name in enumerate(edges):
        outputs = f'outputs = ["udp://127.0.0.1:{6000 + n}"]'
        host("edge", name, f'join = ["127.0.0.1:7001"]\n{outputs}\nstatus.listen = {7090 + n}')
    return [Sink(6000 + n) for n in range(len(edges))]


def admit_replaceable_source() -> None:
    """By hand: `venue` and `studio` on one address, the relays `relay` and `spare`, and `oslo`."""
    for name in ("venue", "studio"):
        host("source", name, 'input = "udp://127.0.0.1:5000"\n' + _server(7000, 7001, 7002))
    for name, port, other in ("relay", 7001, 7002), ("spare", 7002, 7001):
        host("relay", name, _server(port, 7000, other))
    host("edge", "oslo", 'outputs = ["udp://127.0.0.1:6000"]\n' + _server(7003, 7001))


def _server(port: int, *joins: int) -> str:
    join = json.dumps([f"127.0.0.1:{other}" for other in joins])
    return f'listen = "127.0.0.1:{port}"\njoin = {join}\nstatus.listen = {port + 80}'


def give_controls(admitting_key: str) -> None:
    """At `relay`, sets a latency of 3 s and takes every feed off air."""
    must("latency", file("relay"), "3s", "--all-feeds", admitting_key)
    must("off-air", file("relay"), "--all-feeds", admitting_key)


def undo_controls() -> None:
    """Undoes both at the source `venue`, for its own feed."""
    must("latency", file("venue"), "default")
    must("on-air", file("venue"))


def judge_that_controls_stay_undone(feed: Frames, sink: Sink, least: int, but: str = "") -> NoReturn:
    """The feed plays at 1.2 s, and `studio` lists neither control, save in lines that say `but`."""
    sent = play(feed, udp())
    time.sleep(4)
    delays = Result(sent, sink).delays.values()
    lines = run("controls", file("studio"))[1].splitlines()
    controls = [x for x in lines if re.search("latency|off air", x) and not (but and but in x)]
    verdict(
        len(delays) > least and max(delays) < 1400 and not controls,
        f"oslo played {len(delays)} frames, up to {max(delays, default=0):.0f} ms after capture; "
        f"in force: {controls}",
    )


def judge_that_sound_is_whole(rig: Chain, feed: Frames) -> NoReturn:
    """The edge's recording, all.ts, holds each piece of the feed once, in order."""
    places = {frame[:PACKET]: n for n, (_, frame) in enumerate(feed)}
    order = [places.get(frame[:PACKET], 0) for _, frame in frames(Path("all.ts").read_bytes())]
    lost, twice = len(feed) - len(set(order)), len(order) - len(set(order))
    steps = [(a, b) for a, b in zip(order, order[1:]) if b != a + 1]
    verdict(
        order == list(range(len(feed))),
        f"{lost} of {len(feed)} pieces of sound were not played, or "
        f"{lost * feed[-1][0] / len(feed):.2f} s, and {twice} twice; steps: {steps}; "
        f"{rig.gaps()} frames were logged as gaps",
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
