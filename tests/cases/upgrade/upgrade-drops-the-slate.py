#!/usr/bin/env python3
"""The encoder of a feed's only source has failed, so its slate is on air. The source is upgraded. The new process is not told that the slate
was up, and first waits for the input for a second. Every site is dark meanwhile, and is billed those frames as missed.
Right outcome: the clip may start again, but the sites do not go dark.
With the argument `control`, there is no upgrade."""
import json
import time
from pathlib import Path

from tests.rig import case
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.successors import must_upgrade
from tests.rig.ts import frames

MUX = "-omit_video_pes_length 0"
feed = frames(clip(3, mux=MUX))
Path("slate.ts").write_bytes(clip(3, "-vf hue=h=90 -c:v libx264 -preset ultrafast -g 30 -b:v 300k", MUX))
chain = Chain(source='slate = "slate.ts"', edits={"edge": {":6000": ":6000?late=1s"}})
encode(feed)
time.sleep(8)
if chain.log("source", "slate_up", "slate_down")[-1]["event"] != "slate_up":
    verdict(False, "could not judge: the slate is not up")
since, before = time.time(), chain.gaps() - chain.excused()
time.sleep(4) if CONTROL else must_upgrade("source.toml")
time.sleep(12)

times = [at for at in chain.sink.times if at > since]
pause = max(after - at for at, after in zip([since, *times], [*times, time.time()]))
missed = chain.gaps() - chain.excused() - before
billed = json.loads(sh(f"'{case.BIN}' report source.toml --json"))["sites"][0]["missed_by_cause"]
verdict(pause < 0.5 and missed <= 5, f"the decoder had a pause of {pause:.2f} s; the site logged {missed} missed frames, and the report has {billed}")
