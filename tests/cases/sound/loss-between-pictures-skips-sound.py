#!/usr/bin/python3 -B
"""An RTP feed has a picture each second, and sound. Its input is out for 0.35 s between two pictures, four times. No video is lost.
Right outcome: a frame that lacks only audio or tables plays, so all the sound that reached the source is output, and HLS has every picture.
With `stops` the feed has 30 pictures a second, which stop for the 11 s in which the outages fall. With `control` nothing is lost."""
import re, sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR
from tests.rig.loopback.viewers import get
from tests.rig.threads import later
from tests.rig.ts import frames, packets, payload, pid, recount

MUX, slides = "-omit_video_pes_length 0 -muxrate 1000k -pes_payload_size 300", "stops" not in sys.argv
if slides:
    data = clip(16, video="-c:v libx264 -preset ultrafast -g 2 -b:v 100k", rate=1, mux=MUX)
else:
    feed, null = frames(clip(16, mux=MUX)), b"\x47\x1f\xff\x10" + b"\xff" * 184
    data = recount([null if 90 <= n < 420 and pid(p) == 0x100 else p for n, (_, frame) in enumerate(feed) for p in packets(frame)])
datagrams = [(at * 8 / 1e6, data[at:at + 1316]) for at in range(0, len(data), 1316)]
lost = {n for n, (t, _) in enumerate(datagrams) for out in (4.25, 7.25, 10.25, 13.25) if out <= t < out + 0.35 and not CONTROL}
assert not any(pid(p) == 0x100 and p[3] & 0x10 for n in lost for p in packets(datagrams[n][1]))
rig = Chain(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
served = {}


def watch():
    while True:
        time.sleep(0.2)
        for name in re.findall(r'(?m)(?:^|PART:.*URI=")([\d.-]+\.ts)', (get("live.m3u8", 2) or b"").decode()):
            served[name] = served.get(name) or get(name, 2) or b""


later(1, watch)
time.sleep(1)
send, numbers = udp(), iter(range(len(datagrams)))
play(datagrams, rtp(lambda datagram: next(numbers) in lost or send(datagram)))
time.sleep(2.5)
sound = lambda data: sum(pid(p) == 0x101 for p in packets(data))
stamps = lambda data: {payload(p)[9:14] for p in packets(data) if pid(p) == 0x100 and p[1] & 0x40}
came, played = sum(sound(d) for n, (_, d) in enumerate(datagrams) if n not in lost), sound(open("all.ts", "rb").read())
in_hls = len(set().union(*map(stamps, list(served.values()))))
verdict(rig.alive() and played == came and (not slides or in_hls == len(stamps(data))),
        f"no video was lost; {played} of the {came} packets of sound that came were played, {rig.gaps()} frames were logged as gaps "
        f"({rig.excused()} for a busy host), and HLS has {in_hls} of {len(stamps(data))} pictures")
