#!/usr/bin/env python3
"""An encoder goes from 30 pictures a second to one, for 15 s, and back. The decoder gets them all.
Right outcome: the wall and the report have no more missed than the decoder lacks.
With the argument `stalls`, none of that time may count as without input either.
With the argument `control`, the pace stays."""
import json, sys, time, urllib.request

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks, playing
from tests.rig.loopback.desk import host, log, report, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.ts import frames

thinned = "" if CONTROL else "-vf \"select='not(between(t,8,23))+not(mod(n,30))'\" -fps_mode passthrough"
feed = frames(clip(31, f"{thinned} -c:v libx264 -preset ultrafast -g 30 -b:v 600k", "-omit_video_pes_length 0", audio="-an"))
host("source", "source", 'listen = "127.0.0.1:7000"\ninput = "udp://127.0.0.1:5000"\nstatus.listen = 7080')
host("edge", "rome", 'join = "127.0.0.1:7000"\noutputs = "udp://127.0.0.1:6000"\nstatus.listen = 7082')
start("source", "rome")
time.sleep(6)
sink, sent, zero = Sink(6000), encode(feed), time.time()
playing(sink)
until(zero + 45)
lacked, row = lacks(sent, sink, zero - 1, zero + 32), report("source")["rome"]
with urllib.request.urlopen("http://127.0.0.1:7080/status.json") as answer:
    counts = []
    json.load(answer, object_hook=lambda one: counts.append(one.get("frames_missed")))
wall = max(count for count in counts if isinstance(count, int))
is_right = max(wall, row["frames_missed"]) <= lacked and ("stalls" not in sys.argv or row["no_input_seconds"] < 2)
verdict(is_right, f"the wall has {wall} missed; the decoder lacks {lacked} of {len(sent)} frames; the row has {row['frames_missed']} missed {row['missed_by_cause']} "
                  f"and {row['no_input_seconds']} s without input, and the edge logged {len(log('rome', 'stall'))} stalls")
