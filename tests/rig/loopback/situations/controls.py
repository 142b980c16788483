"""A control is given for all feeds and undone for one, whose source is then replaced."""

import re
import time
from typing import NoReturn

from ...case import verdict
from ...ts import Frames, frames
from ..clips import clip
from ..decoders import Result, Sink
from ..desk import deploy, file, host, must, run, server_keys, start
from ..encoders import play, udp
from ..plans import VENUE


def admit_source(name: str) -> None:
    """By hand. `venue` and its successor `studio` have one address."""
    host("source", name, 'input = "udp://127.0.0.1:5000"\n' + server_keys(7000, 7001, 7002))


def admit_spare() -> None:
    host("relay", "spare", server_keys(7002, 7000, 7001))


def admit_replaceable_source() -> None:
    """By hand: `venue`, `relay` and `oslo`. A first command would wait for any further server."""
    admit_source("venue")
    host("relay", "relay", server_keys(7001, 7000, 7002))
    host("edge", "oslo", 'outputs = ["udp://127.0.0.1:6000"]\n' + server_keys(7003, 7001))


def start_venue() -> tuple[Frames, Sink]:
    """Starts the plan VENUE. Returns a feed, which is not sent yet, and Oslo's decoder."""
    feed, sink = frames(clip(10)), Sink(6000)
    deploy(VENUE)
    start("venue", "relay", "oslo")
    time.sleep(4)
    return feed, sink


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
