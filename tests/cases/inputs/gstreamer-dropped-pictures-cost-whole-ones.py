#!/usr/bin/python3 -B
"""GStreamer muxes pictures and sound into full datagrams, states every picture's length, and sends them by RTP, or with `srt` by SRT. Its
camera drops a few pictures now and then, as a busy capture does. Nothing is lost on the way. Right outcome: every packet that it sent
is in the edge's recording (FRAME-3), and nothing is logged as damaged. With `control` no picture is dropped."""
import sys
import time
from pathlib import Path

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames

# Every 61 pictures it drops a run of two to six.
drops = "" if CONTROL else "-vf \"select='lt(n,60)+gte(mod(n,61),2+mod(floor(n/61),5))'\" -vsync vfr"
sh(f"ffmpeg -v error -f lavfi -i testsrc2=s=320x180:r=30 -f lavfi -i anoisesrc=r=48000:seed=1 -t 24 {drops} "
   "-c:v libx264 -preset ultrafast -g 30 -b:v 500k -c:a aac -b:a 128k clip.mp4")
is_srt = "srt" in sys.argv[1:]
rig = Chain("srt://:5000" if is_srt else "rtp://127.0.0.1:5000", ["recording.ts"])
time.sleep(4)
sink = "srtsink uri=srt://127.0.0.1:5000" if is_srt else "rtpmp2tpay ! udpsink host=127.0.0.1 port=5000"
sh("gst-launch-1.0 -q filesrc location=clip.mp4 ! qtdemux name=d "
   "d.video_0 ! queue ! h264parse config-interval=-1 ! identity sync=true ! m. d.audio_0 ! queue ! aacparse ! identity sync=true ! m. "
   f"mpegtsmux name=m alignment=7 ! tee name=t ! {sink} sync=false async=false t. ! filesink location=sent.ts async=false")
time.sleep(3)
sent, got = frames(Path("sent.ts").read_bytes(), 0x41)[30:-30], Path("recording.ts").read_bytes()
given(rig.alive() and len(sent) > 500 and got, "the feed did not play")
lacking = [f"{at:.2f}" for at, frame in sent if frame not in got]
damaged = rig.gaps("damaged before")
verdict(not lacking or not damaged,
        f"nothing was lost; {damaged} frames were logged as damaged, and the recording lacks {len(lacking)} whole pictures, at {lacking} s")
