#!/usr/bin/env python3
"""One twin is frozen for 6 s. When it wakes, a proxy asks it for the part that the other twin's playlist has hinted at. It may wait, or
answer 503, which sends the proxy on. A 400 goes to the player. With `control` it is not frozen."""
import sys
sys.dont_write_bytecode = True
from rig import *
import http.client
feed = frames(clip(22))
rig = Rig()
rig.add_edge("twin", [], '[viewers]\nlisten = "127.0.0.1:8081"\nopen = true\nthreads = 1\n')
threading.Thread(target=play, args=(feed, udp()), daemon=True).start()
time.sleep(10)
if "control" not in sys.argv[1:]:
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
