#!/usr/bin/env python3
"""Four sites are revoked while they play, at different moments. No host or line fails.
Right outcome: each frame that a decoder got is played or unrecorded in the source's report, and no site has missed any.
With the argument `control`, the sites are shut down first."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import file, host, must, report, start, stop
from tests.rig.loopback.encoders import encode
from tests.rig.ts import frames

FPS, SITES = 30, ("lima", "oslo", "rome", "sofia")
host("source", "source", 'listen = 7000\ninput = "udp://127.0.0.1:5000"\nstatus.listen = 7080')
host("relay", "relay", 'listen = 7001\njoin = "127.0.0.1:7000"\nstatus.listen = 7081')
for index, site in enumerate(SITES):
    host("edge", site, f'join = "127.0.0.1:7001"\noutputs = "udp://127.0.0.1:{6000 + index}"\nstatus.listen = {7082 + index}')
feed, sinks = frames(clip(50)), [Sink(6000 + index) for index in range(len(SITES))]
start("source", "relay", *SITES)
sent = encode(feed)
playing(*sinks)
time.sleep(8)
for site in SITES:
    must("keys", "revoke", "cup.admitting-key", site)
    if CONTROL:
        stop(site)
    must("revoke", file("source"), site + ".revocation")
    time.sleep(1.3)
time.sleep(25)
rows = report("source")
counts = {site: (len(frames(bytes(sink.data))), rows[site]["frames_played"], rows[site]["frames_missed"], round(rows[site]["unrecorded_seconds"] * FPS))
          for site, sink in zip(SITES, sinks)}
verdict(all(played <= got <= played + unrecorded + 2 and played + unrecorded <= got + FPS / 2 and not missed for got, played, missed, unrecorded in counts.values()),
        f"frames that each decoder got, and that the report has as played, missed and unrecorded: {counts}")
