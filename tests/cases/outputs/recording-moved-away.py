#!/usr/bin/env python3
"""An edge records to match.ts. At half time the operator moves the file to another disk, which copies and removes it, and reloads.
The second half must be in match.ts, or else the output must be reported as failed. With `control` the file is only copied."""
import os, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(clip(14, mux="-omit_video_pes_length 0"))
rig = Chain(outputs=["match.ts"])
later(5, lambda: sh("cp match.ts first-half.ts" + ("" if CONTROL else " && rm match.ts") + f" && '{BIN}' reload edge.toml"))
play(feed, udp())
time.sleep(2)
recorded = open("match.ts", "rb").read() if os.path.exists("match.ts") else b""
lost = sum(frame not in recorded for _, frame in feed[7 * 30:])
said = [line["message"] for line in rig.log("edge", "output_failed", "output_trouble", "output_gap") if "match.ts" in line["message"]]
verdict(rig.alive() and (not lost or bool(said)), f"{lost} of the last {len(feed) - 7 * 30} frames are in no file; the log says {said}")
