#!/usr/bin/env python3
"""One twin is frozen for 6 s. When it wakes, a proxy asks it for the part that the other twin's playlist has hinted at. It may wait, or
answer 503, which sends the proxy on. A 400 goes to the player. With `control` it is not frozen."""
import http.client, re, signal, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.viewers import get
from tests.rig.threads import in_background
from tests.rig.ts import frames

feed = frames(clip(22))
rig = Chain()
rig.add_twin()
in_background(play, feed, udp())
time.sleep(10)
if not CONTROL:
    rig.nodes["twin"].send_signal(signal.SIGSTOP)
time.sleep(6)
rig.nodes["twin"].send_signal(signal.SIGCONT)
answers = []
for _ in range(15):
    time.sleep(.2)
    segment, part = re.search(r'HINT:TYPE=PART,URI="\d+-(\d+)\.(\d+)\.ts"', get("live.m3u8").decode()).groups()
    connection = http.client.HTTPConnection("127.0.0.1", 8081, timeout=10)
    connection.request("GET", f"/live.m3u8?_HLS_msn={segment}&_HLS_part={part}", headers={"Lockstep-Gaps": "refuse"})
    answers.append(connection.getresponse().status)
verdict(rig.alive() and 400 not in answers, f"the twin answered {answers}")
