#!/usr/bin/env python3
"""An edge records a feed of sound alone, whose slate was up until the encoder started. After 30 s of sound the edge loses power: the file ends
at a page, about 8 kB short of what was written. Then the edge starts again.
Right outcome: only the frame that the cut left in part is removed.
With the argument `control`, the feed has no slate."""
import os, time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames

feed = frames(sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000 -t 30 -c:a mp2 -b:a 128k -f mpegts -"))
Path("slate.ts").write_bytes(clip(3))
recording = Path("recording.ts").absolute()
rig = Chain("rtp://127.0.0.1:5000", [str(recording)], source="" if CONTROL else 'slate = "slate.ts"')
time.sleep(3)
play(feed, rtp(udp()))
rig.nodes["edge"].kill()
rig.nodes["edge"].wait()
os.truncate(recording, (recording.stat().st_size // 4096 - 2) * 4096)
before = recording.read_bytes()
rig.start("edge")
time.sleep(3)
after = recording.read_bytes()
stored = [(until - at, frame) for (at, frame), (until, _) in zip(feed, feed[1:]) if frame in before]
given(len(stored) > len(feed) * 0.8, "the sound was not recorded")
lost = sum(seconds for seconds, frame in stored if frame not in after)
verdict(lost < 0.5, f"the start removed {lost:.1f} s of the {sum(seconds for seconds, _ in stored):.1f} s of sound that were whole on the disk")
