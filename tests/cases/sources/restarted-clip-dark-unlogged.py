#!/usr/bin/python3 -B
"""An encoder restarts with a clip. 8 s later its host restarts, with the source, and the clip begins again. There is only one source, so no input lags.
Right outcome: the site plays the clip from 2 s after its return, or at least logs what it skips as a gap (FRAME-5).
With `control` the clip has run for 11 s when the host restarts."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.ts import frames

first, second = frames(clip(5, mux="-output_ts_offset 100")), frames(clip(13, "-vf hflip -c:v libx264 -preset ultrafast -g 30 -b:v 600k"))
rig, send = Chain(), udp()
play(first, send)
time.sleep(.5)
play(second[:330 if CONTROL else 240], send)
rig.restart("source")
time.sleep(1.5)
had = len(rig.sink.data)
play(second, send)
time.sleep(2)
played = bytes(rig.sink.data[had:])
missing = sum(data not in played for _, data in second[60:-1])
verdict(rig.alive() and missing <= rig.gaps(), f"{missing} frames that came over 2 s after the clip's return did not play; {rig.gaps()} were logged as gaps in the whole run")
