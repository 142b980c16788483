#!/usr/bin/env python3
"""Some sites pass only TCP, and their own lines are too thin for their two feeds. Nothing else fails.

The source's beacons wait in the tunnel behind the feed, while a backup relay still answers. The edge takes that for
`no word from the source`, and the statement takes that cause at its word. So the broadcaster signs that the outage
"arose at our encoder, sources or relays", though its own record shows another site playing every frame.

Right: a gap is `ours` only if the encoder, a source or a relay had nothing to give. A line that failed is
`unknown`. The control has the same thin lines, at sites that pass UDP.
"""

from record_kit import pass_only_tcp, statement

from tests.rig import case
from tests.rig.internet.recorded.cluster import Cluster

LINES_MBPS = {"shop": 0.8, "pub": 1.0, "bar": 1.3, "club": 1.15}
BEGINS, ENDS = 14, 29


def check(control: bool) -> tuple[bool, str]:
    edges = dict.fromkeys(["oslo", *LINES_MBPS], "eu")
    with Cluster({"s1": "na"}, {"r1": "na", "r2": "eu"}, edges, {"world": 0.5, "second": 1.5}) as c:
        for site in LINES_MBPS if not control else ():
            pass_only_tcp(c, site)
        for site, mbps in LINES_MBPS.items():
            c.throttle(site, mbps)
        c.go()
        c.wait_until(ENDS + 24)
        span = "--from", c.when(BEGINS - 2), "--to", c.when(ENDS + 2)
        totals = {site: statement(c, site, *span)["total"] for site in LINES_MBPS}
        record = c.record()
    got = min(record.carried("oslo", feed, BEGINS, ENDS - 2)[feed] for feed in c.feeds)
    case.given(got > 760, f"the sound site played only {got} of 780 frames")
    case.given(any(total["frames_played"] + total["frames_missed"] for total in totals.values()), "the statements are empty")
    ours = {site: total["by_fault"]["ours"]["frames"] for site, total in totals.items()}
    missed = {site: total["frames_missed"] for site, total in totals.items()}
    return not any(ours.values()), f"frames signed as ours: {ours}, of {missed} missed; the sound site played {got} of 780"


case.main(check)
