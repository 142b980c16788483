#!/usr/bin/env python3
"""A site's channel carries the studio before its first match, and then the match. The match is withdrawn from the site
while it is on. The channel does not fall silent: it goes back to the studio, with no switch, in the middle of a group of pictures.

Right outcome: the outputs stay silent. If the channel changes feed at all, it does so at a keyframe.
`control` ends the match with `end` instead."""

from tests.rig.case import CannotJudge, main
from tests.rig.internet.recorded.cluster import KEY, Cluster
from tests.rig.internet.recorded.recorder import CHANNEL


def check(control):
    with Cluster({"s1": "eu"}, {"r1": "eu", "r2": "eu"}, {"oslo": "eu", "tokyo": "as"}, {"pitch": 1, "studio": 1}) as c:
        for edge in c.edges:
            del c.plan["edges"][edge]["site"]
            c.add_channel(edge, "studio", only=True)
        c.plan["matches"] = {"final": {"feeds": ["pitch"], "from": c.date(10), "until": c.date(60)}}
        c.plan["rights"] = [{"matches": ["final"], "to": c.edges}, {"feeds": ["studio"], "to": c.edges}]
        c.go()
        c.wait_until(17.7)
        c.must("s1", *(("end", "@s1", "final") if control else ("withdraw", KEY, "@s1", "final", *c.edges)))
        c.wait_until(28)
        record = c.record()
    good, figures = True, []
    for edge in c.edges:
        if record.carried(edge, CHANNEL, 12, 16)["pitch"] < 220:
            raise CannotJudge(f"{edge} did not carry the match")
        studio = [got for got in record.seen[edge, "udp", CHANNEL] if got.t > 14 and record.name(got) == "studio"]
        figures.append(f"{edge} then gave {len(studio)} frames of the studio")
        if studio and not record.source_of(studio[0]).is_key:
            good = False
            figures[-1] += f", from frame {studio[0].n}, which is no keyframe"
    return good, "; ".join(figures)


main(check)
