"""A set whose source has uplink for one relay, so that the other relays attach below that one."""

from collections.abc import Callable

from ..case import CannotJudge
from .tournament import Tournament

FAULT_AT = 20


def with_one_seat(feed: str, mbps: float, end: float, fault: Callable[[Tournament, str], object]) -> tuple[bool, str]:
    """Calls `fault` with the relay that draws from the source. Every site must then play 99% of the frames."""
    with Tournament(
        sources={"s1": "na"},
        relays={"r1": "na", "r2": "eu", "r3": "as"},
        edges={"e1": "eu", "e2": "as", "e3": "na"},
        feeds={feed: mbps},
        lossy=True,
        keys={"s1": {"uplink": f"{1.75 * mbps:g} Mbps"}},
    ) as rig:
        rig.start(seconds=end)
        rig.wait_until(FAULT_AT)
        first = [relay for relay in rig.relays if [event["name"] for event in rig.events(relay, "parent")][-1:] == ["s1"]]
        if len(first) != 1:
            raise CannotJudge(f"the relays that draw from the source are {first}")
        fault(rig, first[0])
        playout = rig.finish()[feed]

    if max(playout.missed(edge, 12, FAULT_AT) for edge in rig.edges) > 20:
        raise CannotJudge("frames were lost beforehand")
    owed = len(playout.due(FAULT_AT, end))
    missed, at_end = ({edge: playout.missed(edge, start, end) for edge in rig.edges} for start in (FAULT_AT, end - 10))
    figures = f"{first[0]} drew from the source; of the next {owed} frames the sites missed {missed}"
    return rig.verdict(max(missed.values()) <= owed / 100, f"{figures}; in the last 10 s, {at_end}")
