#!/usr/bin/env python3
"""A host of a site with two sends a constant-rate feed as rtp://...?pace=1&fill=1 to ffmpeg. The encoder's link to the source fails for 6 s.
Right outcome: the RTP numbers run on from the filler's, so none comes twice, and the receiver has the pictures from the feed's return on.
With the argument `control`, the link fails for 1 s."""
import collections, time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import constant_rate
from tests.rig.loopback.decoders import Sink, datagrams, rtp_leaps
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import spawn

FAILS, LASTS, SECONDS = 10, 1 if CONTROL else 6, 28
feed = constant_rate(SECONDS)
sink = Sink(6100)
rig = Chain("rtp://127.0.0.1:5000", [f"rtp://127.0.0.1:{port}?pace=1&fill=1" for port in (6100, 6200)],
            edits={"edge": {"outputs =": 'site = "oslo"\noutputs ='}})
spawn("ffmpeg -v quiet -copyts -i rtp://127.0.0.1:6200 -map 0:v -c copy -flush_packets 1 -f framecrc pictures".split())
zero, send = time.time(), udp()
play(feed, rtp(lambda datagram: FAILS <= time.time() - zero + 0.01 < FAILS + LASTS or send(datagram)))
time.sleep(2)
rows = [line.split(",") for line in Path("pictures").read_text().splitlines() if line[0] != "#"]
# ffmpeg's stamps begin at 1.4 s.
got = {round((int(row[1]) / 90000 - 1.4) * 50) for row in rows}
owed = set(range((FAILS + LASTS) * 50 + 5, (SECONDS - 2) * 50))
given(len(got & set(range(250, 450))) > 180 and len(owed - set(rig.sink.order_of(feed))) < 25, "the feed did not play")
twice = sum(count > 1 for count in collections.Counter(each[2:4] for each in datagrams(sink)).values())
verdict(not twice, f"{twice} RTP numbers came twice, after leaps of {rtp_leaps(sink)[:8]}; ffmpeg lacks {len(owed - got)} pictures from after the feed's return")
