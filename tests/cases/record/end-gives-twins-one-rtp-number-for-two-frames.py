#!/usr/bin/env python3
"""Matches overlap on a channel, and an operator in Asia ends each through the relay there. Nothing fails.

The `end` reaches far hosts after its own time has aired, so each cuts to the waiting match when it hears: some at one
keyframe, and some at the next. Twins that can reach each other then send the same pictures under different RTP
numbers for a while, and different pictures under one number. An ST 2022-7 receiver merges those into a broken stream.

Right: twins send equal RTP, and never give one number to two frames. One that is unsure may
send nothing. The control ends the same matches by their `until`.
"""

from record_kit import ask

from tests.rig import case
from tests.rig.internet.recorded.cluster import KEY, Cluster

FAR = {("as", "eu"): (300, 330), ("as", "na"): (340, 380)}
SITES = {"oslo": "eu", "rome": "eu", "ny": "na", "boston": "na"}
KICK_OFFS = range(10, 100, 7)


def check(control: bool) -> tuple[bool, str]:
    edges = {f"{site}-{host}": region for site, region in SITES.items() for host in (1, 2)}
    relays, feeds = {"r1": "na", "r2": "eu", "r3": "as"}, dict.fromkeys("abc", 0.2)
    with Cluster({"s1": "na"}, relays, edges, feeds, lossy=True, round_trips_ms=FAR, bystanders={"desk": "as"}) as c:
        for edge in edges:
            c.add_channel(edge, only=True)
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
            # The end then falls just before a keyframe of the match that waits.
            c.wait_until(KICK_OFFS[turn + 1] + 1 + 13 * ((turn + 1) % 3) / 60 - 0.45 - 0.03 * (turn % 4))
            ask(c, "desk", "end", f"{c.world.ip('r3')}:7000", name, "--key", KEY)
        c.wait_until(KICK_OFFS[-1] + 7)
        record = c.record()
    unequal = reused = 0
    for site in SITES:
        one, other = (record.seen[f"{site}-{host}", "rtp", "channel"] for host in (1, 2))
        case.given(min(len(one), len(other)) > 3000, f"{site}'s hosts sent only {len(one)} and {len(other)} frames")
        by_picture, by_number = {(got.index, got.n): got for got in one}, {got.header[2:4]: got for got in one}
        for got in other:
            unequal += by_picture.get((got.index, got.n), got).header != got.header
            same = by_number.get(got.header[2:4], got)
            reused += abs(same.t - got.t) < 1 and (same.index, same.n) != (got.index, got.n)
    figures = f"twins sent {unequal} frames under different RTP headers, and gave {reused} numbers to two frames"
    return not unequal and not reused, figures


case.main(check)
