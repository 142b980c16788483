#!/usr/bin/env python3
"""Two sources have one encoder, the standby's input 2 s behind. The leader's input is out for 4 s, so the standby leads. Six seconds
after that input is back, the standby is killed, and the first source, whose input is 2 s ahead, takes over.
With `pause` the first source is stopped for those 4 s instead.

Right outcome (docs/redundancy.md): a logged cut of at most 2.5 s and the 2 s by which it is ahead, and frames keep their pace.
Control: the first source is killed and restarted in those 4 s, so that it has no memory of having led."""
import bisect, signal, sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import firewall
from tests.rig.threads import later
from tests.rig.ts import frames

LAG, SECONDS = 2, 22
feed = frames(clip(SECONDS, mux="-omit_video_pes_length 0"))
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(2)
later(LAG, lambda: play(feed, rtp(udp(5002))))
if CONTROL:
    later(8, rig.nodes["source"].kill)
    later(12, lambda: rig.start("source"))
elif "pause" in sys.argv:
    later(8, lambda: rig.nodes["source"].send_signal(signal.SIGSTOP))
    later(12, lambda: rig.nodes["source"].send_signal(signal.SIGCONT))
else:
    later(8, lambda: firewall("udp dport 5000 drop"))
    later(12, firewall)
later(18, rig.nodes["standby"].kill)
play(feed, rtp(udp()))
time.sleep(4)
given = rig.sink.pictures_of(feed)
order, times = [n for n, _ in given], [t for _, t in given]
most = max(bisect.bisect_left(times, t + 0.02) - at for at, t in enumerate(times))
lost = len(set(range(400, len(feed))) - set(order))
verdict(most <= 3 and lost <= min(135, rig.gaps()), f"at most {most} pictures left the edge within 20 ms; {lost} were lost at the takeover")
