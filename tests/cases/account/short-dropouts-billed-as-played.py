#!/usr/bin/python3 -B
"""A feed of sound alone at a constant rate comes by RTP, and the encoder's network drops out eight times for 0.3 s. The edge logs each as a gap.
Right outcome: the report's `missed_seconds` holds the time of those frames, and `played_seconds` does not. With `control` the feed has pictures."""
import json
import time
from datetime import datetime

from tests.rig import case
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh

video = "-f lavfi -i testsrc2=s=320x180:r=50" if CONTROL else ""
data = sh(f"ffmpeg -v error {video} -f lavfi -i anoisesrc=r=48000:seed=1 -t 22 -c:v libx264 -preset ultrafast -g 50 -b:v 300k "
          "-c:a aac -b:a 128k -muxrate 800k -omit_video_pes_length 0 -f mpegts -")
feed = [(at * 8 / 800e3, data[at:at + 1316]) for at in range(0, len(data), 1316)]
holes = [3.1 + 2.13 * turn for turn in range(8)]
rig = Chain("rtp://127.0.0.1:5000", edits={"edge": {"udp://127.0.0.1:6000": "recording.ts"}})
raw, times = udp(), iter(at for at, _ in feed)


def link(datagram):
    now = next(times)
    if not any(0 <= now - hole < 0.3 for hole in holes):
        raw(datagram)


time.sleep(4)
play(feed, rtp(link))
sh(f"'{case.BIN}' off-air source.toml")
time.sleep(15)
site = json.loads(sh(f"'{case.BIN}' report source.toml --json 2>/dev/null"))["sites"][0]
gaps = [(gap["frames"], round((datetime.fromisoformat(gap["to"]) - datetime.fromisoformat(gap["from"])).total_seconds(), 2))
        for gap in site["gaps"] if "damaged" in gap["cause"] and gap["frames"] >= 10]
given(rig.alive() and len(gaps) >= 4, f"the report has {site}")
figures = {key: site[key] for key in ("frames_played", "frames_missed", "played_seconds", "missed_seconds")}
verdict(all(seconds >= frames / 100 for frames, seconds in gaps),
        f"dropouts took 2.4 s of 22; the report has {figures}, and these frames and seconds in its gaps: {gaps}")
