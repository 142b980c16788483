"""An operator puts a slate up and takes it down, over and over."""

import itertools
from operator import attrgetter

from ...case import CannotJudge
from ..tournament import Regions
from .cluster import Cluster
from .frames import SLATE, Got
from .record import Record


def slates_up_and_down(sources: Regions, rounds: int) -> tuple[Record, dict[str, list[list[Got]]]]:
    """Returns the record, and each edge's runs of the match and of the slate."""
    with Cluster(sources, {"r1": "na", "r2": "eu", "r3": "as"}, {"ny": "na", "oslo": "eu", "tokyo": "as"}, {"pitch": 2}) as c:
        c.add_slate(["pitch"])
        c.go()
        c.wait_until(8)
        c.must("s1", "on-air", "@s1")
        for start in range(12, 12 + 6 * rounds, 6):
            for moment, state in ((start, "on"), (start + 2.5, "off")):
                c.wait_until(moment)
                leader = c.leader("pitch")
                c.must(leader, "slate", "@" + leader, state)
        c.wait_until(13 + 6 * rounds)
        record = c.record()
    runs = {}
    for edge in c.edges:
        frames = [got for got in record.seen[edge, "rtp", "pitch"] if got.t > 10]
        if sum(got.index == SLATE for got in frames) < 90 * rounds:
            raise CannotJudge(f"{edge} did not play the slate")
        runs[edge] = [list(run) for _, run in itertools.groupby(frames, attrgetter("index"))]
    return record, runs
