#!/usr/bin/python3 -B
"""A constant-rate feed comes by RTP. Its pictures stop after 3 s, and its sound goes on, so frames are cut every 20 ms. Then the encoder's
network drops out three times for 0.3 s. Right outcome: the frames of each dropout are logged as a gap, and the report counts them as
missed (FRAME-5, FRAME-15). With `control` the feed never had pictures."""
import json
import time

from tests.rig import case
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh

video = "" if CONTROL else "-f lavfi -i testsrc2=s=320x180:r=30:d=3"
data = sh(f"ffmpeg -v error {video} -f lavfi -i anoisesrc=r=48000:seed=1:d=22 -c:v libx264 -preset ultrafast -g 30 -b:v 300k "
          "-c:a aac -b:a 128k -muxrate 800k -omit_video_pes_length 0 -f mpegts -")
feed = [(at * 8 / 800e3, data[at:at + 1316]) for at in range(0, len(data), 1316)]
holes = (6.1, 11.2, 16.7)
rig, raw, times = Chain("rtp://127.0.0.1:5000", ["recording.ts"]), udp(), iter(at for at, _ in feed)


def link(datagram):
    now = next(times)
    if not any(0 <= now - hole < 0.3 for hole in holes):
        raw(datagram)


time.sleep(4)
play(feed, rtp(link))
sh(f"'{case.BIN}' off-air source.toml")
time.sleep(15)
given(rig.alive() and len(rig.sink.data) > len(data) / 3, "the feed did not play")
logged = [gap["last"] - gap["first"] + 1 for gap in rig.log("edge", "gap") if "woke" not in gap["cause"]]
report = json.loads(sh(f"'{case.BIN}' report source.toml --json"))
site = report["sites"][0]
figures = {key: site[key] for key in ("played_seconds", "missed_seconds", "no_input_seconds", "missed_by_cause")}
verdict(sum(count >= 8 for count in logged) == len(holes),
        f"three dropouts took 0.3 s each; the edge logged gaps of {logged} frames; the report has {figures} and the remarks {report['remarks']}")
