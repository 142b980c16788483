#!/usr/bin/env python3
"""A taker may call either of two hubs, and takes its second feed by name from one of them. That hub is cut off for 12 s.

The other hub has never had a receiver for that feed, so it records the feed as waiting for the channel. The account
lets that outweigh the first hub's gap. The taker is dark, but the report and its signed statement have no missed
frame and no gap: the time is `standby_seconds`, and the wall shows the taker as live.

Right: a feed is not on standby once "a receiver has had that feed by name during this right" (feeds.md). The time is
missed, or at least unknown. In the control the taker has only the hub that it calls.
"""

import json

from record_kit import statement

from tests.rig import case
from tests.rig.internet.recorded.cluster import Cluster
from tests.rig.internet.recorded.recorder import Recorder
from tests.rig.threads import in_background

PASSPHRASE = "the-takers-own-passphrase"
CUT_AT, CUT_S = 14, 12
BEGINS, ENDS = CUT_AT - 4, CUT_AT + CUT_S + 4


def check(control: bool) -> tuple[bool, str]:
    hubs, feeds = {"hub1": "eu", "hub2": "eu"}, {"world": 0.3, "studio": 0.3}
    with Cluster({"s1": "na"}, {"r1": "na", "r2": "eu"}, hubs, feeds, bystanders={"tv": "eu"}) as c:
        for hub in hubs:
            c.plan["edges"][hub]["address"] = c.world.ip(hub)
        c.plan["takers"] = {"tv": {"via": ["hub1"] if control else list(hubs), "latency": "300 ms", "passphrase": PASSPHRASE}}
        c.plan["rights"] = [{"feeds": list(feeds), "to": ["tv"]}]
        c._fork(Recorder(c.dir / "tv.rec", {"studio": 0}).run, c.world.netns("tv"), True, [], False)
        c.go()
        call = f"srt://{c.world.ip('hub1')}:9000?streamid=tv/studio&passphrase={PASSPHRASE}&conntimeo=500"
        receiver = ["srt-live-transmit", "-q", "-ll:fatal", "-a:yes", call, "udp://127.0.0.1:6000"]
        c.world.start_helper(["setpriv", "--pdeathsig=KILL", *c.world.enter("tv"), *receiver])
        c.wait_until(CUT_AT)
        in_background(c.cut, ["hub1"], CUT_S)
        c.wait_until(CUT_AT + CUT_S - 2)
        wall = json.loads(c.must("s1", "status", "@s1", "--feed", "studio", "--json"))
        c.wait_until(ENDS + 22)
        signed = statement(c, "tv", "--from", c.when(BEGINS), "--to", c.when(ENDS))
        record = c.record()
    case.given(record.carried("tv", "studio", BEGINS, BEGINS + 2), "the taker did not play at first")
    lacked_s = ENDS - BEGINS - record.carried("tv", "studio", BEGINS, ENDS)["studio"] / 60
    case.given(lacked_s > CUT_S - 3, f"the taker lacked only {lacked_s:.1f} s")
    row = next(row for row in signed["matches"][0]["feeds"] if row["feed"] == "studio")
    times = {kind: row[f"{kind}_seconds"] for kind in ("missed", "unknown", "unrecorded", "standby")}
    shown = [site["state"] for site in wall["sites"] if site["name"] == "tv"]
    figures = f"the taker lacked {lacked_s:.1f} s; its statement has {row['frames_missed']} frames missed, in seconds {times}"
    return sum(times.values()) - times["standby"] > lacked_s - 2, f"{figures}; the wall showed it as {shown}"


case.main(check)
