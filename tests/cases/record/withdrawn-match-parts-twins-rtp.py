#!/usr/bin/env python3
"""Matches overlap on a channel, and an operator withdraws the one that is on air. Nothing fails.

Each host leaves the match when it hears, and twins on different lines hear a moment apart. If a keyframe of the waiting
match falls due in between, they begin it on different frames. For a while both then send its pictures, under
different RTP numbers, though they can reach each other. An ST 2022-7 receiver cannot merge the two.

Right: twins send equal RTP. One that is unsure may send nothing. The control lets the same matches
end by their `until`.
"""

from record_kit import ask

from tests.rig import case
from tests.rig.internet.recorded.cluster import KEY, Cluster

FAR = {("as", "eu"): (300, 330), ("as", "na"): (340, 380)}
SITES = {"oslo": "eu", "rome": "eu", "ny": "na", "boston": "na"}
LONGER_MS = 70  # Each way, at every site's second host, which has another provider.
KICK_OFFS = range(10, 100, 7)


def check(control: bool) -> tuple[bool, str]:
    edges = {f"{site}-{host}": region for site, region in SITES.items() for host in (1, 2)}
    relays, feeds = {"r1": "na", "r2": "eu", "r3": "as"}, dict.fromkeys("abc", 0.2)
    with Cluster({"s1": "na"}, relays, edges, feeds, lossy=True, round_trips_ms=FAR, bystanders={"desk": "as"}) as c:
        for edge in edges:
            c.add_channel(edge, only=True)
        pairs = [(f"{site}-2", other) for site in SITES for other in c.regions if other != f"{site}-2"]
        c.world.change(("delay", *ends, LONGER_MS) for a, b in pairs for ends in ((a, b), (b, a)))
        matches = {f"m{turn}": ("abc"[turn % 3], at) for turn, at in enumerate(KICK_OFFS)}
        c.plan["matches"] = {
            name: {"feeds": [feed], "from": c.date(at), "until": c.date(at + (9 if control else 15))}
            for name, (feed, at) in matches.items()
        }
        c.plan["rights"] = [{"matches": list(matches), "to": list(SITES)}]
        c.go()
        c.wait_until(4)
        c.must("s1", "apply", "cup.toml")
        for turn, name in enumerate(list(matches)[:-1]) if not control else ():
            # Each comes at another place in the group of pictures.
            c.wait_until(KICK_OFFS[turn + 1] + 1 + 13 * ((turn + 1) % 3) / 60 - 0.08 * turn)
            ask(c, "desk", "withdraw", KEY, f"{c.world.ip('r3')}:7000", name, *SITES)
        c.wait_until(KICK_OFFS[-1] + 7)
        record = c.record()
    unequal = {}
    for site in SITES:
        one, other = (record.seen[f"{site}-{host}", "rtp", "channel"] for host in (1, 2))
        case.given(min(len(one), len(other)) > 3000, f"{site}'s hosts sent only {len(one)} and {len(other)} frames")
        by_picture = {(got.index, got.n): got for got in one}
        times = [got.t for got in other if by_picture.get((got.index, got.n), got).header != got.header]
        if times:
            unequal[site] = f"{len(times)}, in seconds {case.ranges(sorted({int(at) for at in times}))}"
    return not unequal, f"frames that twins sent under different RTP headers: {unequal or 'none'}"


case.main(check)
