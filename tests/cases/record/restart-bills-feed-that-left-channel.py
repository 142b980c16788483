#!/usr/bin/env python3
"""A site with only a channel is switched from the studio to the stadium, and makes that cut. The stadium later goes off air, and its encoder
stops. The studio feed still waits, and is billed as standby. Then the edge is restarted. From then on every frame of the studio is billed
as missed, with the cause `no output took it`, for as long as the stadium is silent.

Right outcome: a feed that has left the channel only waits. The site lacks none of its frames, so it misses none.
`control` leaves the restart out."""

import csv
import io
import threading

from tests.rig.case import given, main
from tests.rig.internet.recorded.cluster import KEY, Cluster
from tests.rig.internet.recorded.recorder import CHANNEL

FROM, TO = 28, 38


def check(control):
    with Cluster({"s1": "na"}, {"r1": "na", "r2": "eu"}, {"oslo": "eu"}, {"studio": 1, "pitch": 1}) as c:
        c.add_channel("oslo", "studio", only=True)
        c.go(polls=True)
        c.wait_until(8)
        c.must("s1", "switch", KEY, "@s1", "pitch", "oslo", "--at", c.when(15))
        c.wait_until(18)
        c.must("s1", "off-air", "@s1", "--feed", "pitch")
        threading.Thread(target=c.cut_input, args=("s1", "pitch", 60), daemon=True).start()
        c.wait_until(22)
        if not control:
            c.restart("oslo", term=True)
        c.wait_until(TO + 14)
        said = c.must("s1", "report", "@s1", "@oslo", "--from", c.when(FROM), "--to", c.when(TO))
        record = c.record()
    given(record.carried("oslo", CHANNEL, 16, 18)["pitch"] > 100, "the channel was not cut")
    row = next(row for row in csv.DictReader(io.StringIO(said)) if row["feed"] == "studio")
    shown = {wall["headline"] for t, wall in record.seen["s1", "wall", "studio"] if FROM + 5 < t < TO}
    return int(row["frames_missed"]) < 30, (f"in {TO - FROM} s the studio has {row['frames_missed']} frames missed ({row['missed_by_cause']}) "
                                            f"and {row['standby_seconds']} s of standby; its wall says {sorted(shown)}")


main(check)
