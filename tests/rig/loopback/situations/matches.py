"""Matches during which a source is lost."""

from ...case import CONTROL
from ...ts import Frames
from ..decoders import Sink
from ..desk import date, deploy, nodes, start
from ..encoders import encode
from ..plans import TWO_SOURCES, plan
from ..sandbox import firewall


def _semi(begins: float, ends: float, to: str) -> str:
    match = f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n'
    return f'{match}[[rights]]\nmatches = ["semi"]\nto = [{to}]\n'


def start_semi(feed: Frames, begins: float) -> tuple[Sink, Sink, Frames]:
    """A match of 35 s, to which Oslo has a right, while Rome has one to the whole feed.

    Returns their decoders, and what is sent."""
    whole_feed = '[[rights]]\nfeeds = ["final"]\nto = ["rome"]'
    deploy(plan(tail=_semi(begins, begins + 35, '"oslo"') + whole_feed))
    start("source", "relay", "oslo", "rome")
    return Sink(6000), Sink(6001), encode(feed, 5000)


def two_sources_with_semi(begins: float, ends: float) -> str:
    return TWO_SOURCES + _semi(begins, ends, '"oslo", "rome"')


def lose_venue() -> None:
    """The leading source of TWO_SOURCES is cut off. In a control run it dies instead."""
    if CONTROL:
        nodes["venue"].kill()
    else:
        firewall("udp dport 7003 drop", "udp sport 7003 drop")


def regain_venue() -> None:
    if CONTROL:
        start("venue")
    else:
        firewall()
