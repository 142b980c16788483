#!/usr/bin/env python3
"""python3 -m bench.tcp_line MBPS ROUND_TRIP_MS LOSS_PERCENT CONGESTION_CONTROL

Counts the frames that a site misses in 30 s when its firewall passes only TCP. The loss is each way. It needs root, and build/lockstep.
"""

import subprocess
import sys
import time

from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Result
from tests.rig.loopback.situations.walled_site import WalledSite
from tests.rig.namespaces import inside

STARTING_S = 12

mbps, round_trip_ms, loss_percent = map(float, sys.argv[1:4])
site = WalledSite(round_trip_ms, loss_percent / 100, has_proxy=False)
with inside(site.wire.namespaces["centre"]):
    subprocess.run(["ip", "route", "add", site.wire.address("shop"), "dev", "wan0", "congctl", "lock", sys.argv[4]], check=True)
site.stop_udp("input", "output")
sent = site.start(looped(STARTING_S + 35, 50, round(mbps * 1000)))
time.sleep(STARTING_S + 32)
owed = sent[STARTING_S * 50 : (STARTING_S + 30) * 50]
shop, oslo = Result(owed, site.shop), Result(owed, site.oslo)
apart = [abs(shop.delays[frame] - oslo.delays[frame]) for frame in shop.delays.keys() & oslo.delays.keys()]
print(f"{sum(len(frame) for _, frame in owed) * 8 / 30e6:.1f} Mbps, {round_trip_ms} ms, {loss_percent}%, {sys.argv[4]}: it missed {len(shop.missing)} "
      f"of {len(owed)}, and a site on UDP {len(oslo.missing)}; at most {max(apart, default=0):.1f} ms apart")
