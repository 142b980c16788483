#!/usr/bin/env python3
"""The leader has the live encoder, and the standby a looped slate of 8 s. The leader's host fails and the slate plays. The operator
brings the match back by restarting the standby. Later the leader's host fails again.

Right outcome: the slate is on air within 3 s, both times. Control: the leader fails only the second time."""
import time

from tests.rig.case import BIN, CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR, sh
from tests.rig.threads import later
from tests.rig.ts import frames

STATED = "-omit_video_pes_length 0"
open("slate.ts", "wb").write(clip(8, "-vf hue=h=90 -c:v libx264 -preset ultrafast -g 30 -b:v 600k", STATED))
live = frames(clip(48, mux=STATED + " -output_ts_offset 1000"))
rig = Chain(input="rtp://127.0.0.1:5000")
sh(f"'{BIN}' keys admit feed.admitting-key source standby 2>&1")
open("standby.toml", "w").write(f'key = "standby.key"\nlisten = "127.0.0.1:7003"\ninput = "file://{DIR}/slate.ts?loop=1"\nstandby = true\n'
                                'join = ["127.0.0.1:7000", "127.0.0.1:7001"]\n[status]\nlisten = 7090\n')
later(1, lambda: rig.start("standby"))
if not CONTROL:
    later(10, lambda: rig.nodes["source"].kill())
    later(15, lambda: rig.start("source"))
later(20, lambda: rig.nodes["standby"].kill())
later(22, lambda: rig.start("standby"))
later(27, lambda: rig.nodes["source"].kill())
zero = play(live, rtp(udp()))[0][0]
times = [t - zero for t in rig.sink.times] + [time.time() - zero]
pauses = [(round(a, 1), round(b - a, 1)) for a, b in zip(times, times[1:]) if b - a > .3]
if VERBOSE: rig.show(30)
verdict(max(p for _, p in pauses or [(0, 0)]) < 3, f"pauses at the edge (at, seconds): {pauses}, watched for {times[-1]:.0f} s; frames logged as gaps: {rig.gaps()}")
