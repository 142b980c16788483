#!/usr/bin/python3 -B
"""A source has two legs of one stream: RTP, and RIST with a buffer of 1.5 s. The RTP leg is down for 4 s and comes back; the other is whole
throughout. Right outcome: pictures that the change back leaps over are logged as gaps, and counted by the report. With `control` the buffer is 400 ms."""
import json, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import firewall, sh, spawn
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(20, mux="-omit_video_pes_length 0"))
rig = Chain(["rtp://127.0.0.1:5000", f"rist://@127.0.0.1:5100?buffer={400 if CONTROL else 1500}"])
spawn(["ristsender", "-i", "udp://127.0.0.1:4000", "-o", "rist://127.0.0.1:5100"])
time.sleep(2)
later(6, lambda: firewall("udp dport 5000 drop"))
later(10, firewall)
fast, slow = rtp(udp()), udp(4000)
result = rig.finish(play(feed, lambda datagram: (fast(datagram), slow(datagram))), 15)
site = json.loads(sh(f"'{BIN}' report source.toml --json 2>/dev/null"))["sites"][0]
verdict(rig.alive() and len(result.missing) <= min(rig.gaps(), site["frames_missed"]) + 1,
        f"{len(result.missing)} of {result.sent} frames missing {result.missing[:1] + result.missing[-1:]}; the edge logs gaps of {rig.gaps()}, "
        f"and the report says {site['frames_missed']} missed")
