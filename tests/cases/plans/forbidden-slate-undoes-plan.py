#!/usr/bin/env python3
"""A plan gives one feed a slate in a folder that `allow_paths` lists, and moves the other feed's input. The venue moves its clips, leaves a link, and restarts the source.
Right outcome: only the feed with that slate stops. The other keeps the plan's input, and does not go back to that of the source's own file.
With the argument `control`, the clips are not moved."""
import os
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.api import tournament
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import await_start, deploy, done, start, stop, write
from tests.rig.loopback.encoders import encode_clip
from tests.rig.threads import comes_about

MEDIA = os.path.abspath("media")
FIRST = tournament().replace("status.listen = 7080", f'status.listen = 7080, allow_paths = ["{MEDIA}"]')
os.makedirs("media/clips")
Path("media/clips/slate.ts").write_bytes(clip(1))
oslo, rome = Sink(6000), Sink(6001)
start(*deploy(FIRST))
await_start()
write(FIRST.replace(':5000" }', f':5000", slate = "{MEDIA}/clips/slate.ts" }}').replace(":5001", ":5002"))
done("apply", "desk/cup.toml")
stop("source")
if not CONTROL:
    os.rename("media/clips", "larger-disk")
    os.symlink(os.path.abspath("larger-disk"), "media/clips")
start("source")
encode_clip(60, 5000, 5002)
plays = comes_about(lambda: gets(1, rome)[0], 40)
[stopped_feed] = gets(2, oslo)
verdict(plays and (CONTROL or not stopped_feed), f"rome {'plays' if plays else 'lacks'} the plan's input, and oslo got {stopped_feed} bytes in 2 s")
