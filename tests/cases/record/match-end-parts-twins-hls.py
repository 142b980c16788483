#!/usr/bin/env python3
"""A site's channel is switched to the feed of the match that it is carrying, as the manual advises in order to join twins. The match
ends, and a few seconds later the site's next match begins on another feed. This is done four times, with no fault. The two hosts stop
on different frames after a match's end, so they can give the next match's HLS segments other names and numbers, and its first RTP datagrams too.

Right outcome: both hosts stop on the same frame, and go on with the same numbers.
`control` leaves out the switches."""

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import KEY, Cluster
from tests.rig.internet.recorded.recorder import CHANNEL

KICK_OFFS = (8, 22, 36, 50, 64)


def check(control):
    feeds = ["north", "south"]
    with Cluster({"s1": "na"}, {"r1": "eu", "r2": "eu"}, {"oslo-1": "eu", "oslo-2": "eu"}, dict.fromkeys(feeds, 1)) as c:
        for edge in c.edges:
            c.add_channel(edge, only=True)
            c.add_viewers(edge, [CHANNEL])
        c.plan["matches"] = {f"m{i}": {"feeds": [feeds[i % 2]], "from": c.date(at), "until": c.date(at + 11)} for i, at in enumerate(KICK_OFFS)}
        c.plan["rights"] = [{"matches": list(c.plan["matches"]), "to": ["oslo"]}]
        c.go()
        for i, at in enumerate(KICK_OFFS[:-1]):
            c.wait_until(at + 1)
            if not control:
                c.must("s1", "switch", KEY, "@s1", feeds[i % 2], "oslo", "--at", c.when(at + 7))
        c.wait_until(KICK_OFFS[-1] + 8)
        record = c.record()
    one, other = ({(got.index, got.n): got.header for got in record.seen[edge, "rtp", CHANNEL]} for edge in c.edges)
    segments = [{frames[0][:2]: name for _, name, _, _, frames in record.seen[edge, "media", CHANNEL] if len(frames) == 60} for edge in c.edges]
    both = segments[0].keys() & segments[1].keys()
    if len(both) < 30:
        raise CannotJudge(f"the hosts served only {len(both)} segments")
    renamed = sum(segments[0][first] != segments[1][first] for first in both)
    renumbered = sum(one[frame] != other[frame] for frame in one.keys() & other.keys())
    lasts = [[max(got.n for got in record.seen[edge, "udp", CHANNEL] if got.t < at + 14) for at in KICK_OFFS[:-1]] for edge in c.edges]
    figures = f"the hosts stopped at frames {lasts[0]} and {lasts[1]}; {renamed} of {len(both)} whole segments had two names, "
    return not renamed and not renumbered, figures + f"and {renumbered} frames had two RTP numbers"


main(check)
