#!/usr/bin/env python3
"""Each of two sources has its own encoder: two ffmpegs with one command line, on one camera, the standby's started 3 s after the
leader's. Their first pictures differ, but begin with the same packet (stamp, SPS, PPS, x264's banner). The leader is killed.

Right outcome: a logged gap, and then the other encoder from its first keyframe after the horizon (one a second).
Control: the standby's encoder has another level in its SPS, so no packet is the same."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.threads import later
from tests.rig.ts import frames, packets, pid

LATER, KILL = 3, 6.4


def encode(start, more=""):
    return frames(sh(f"ffmpeg -v error -f lavfi -i testsrc2=s=320x180:r=30,trim=start={start},setpts=PTS-STARTPTS -f lavfi -i sine=r=48000 "
                     f"-t 12 -threads 1 -c:v libx264 -preset ultrafast -g 30 -b:v 900k {more} -c:a aac -f mpegts -"))


def video_of(data):
    return b"".join(p for p in packets(data) if pid(p) == 0x100)


main, spare = encode(0), encode(LATER, "-level 4" if CONTROL else "")
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(2)
later(LATER, lambda: play(spare, rtp(udp(5002), ssrc=8)))
later(KILL, rig.nodes["source"].kill)
play(main, rtp(udp()))
time.sleep(LATER + 2)
of_spare = {video_of(data): n for n, (_, data) in enumerate(spare)}
given = [of_spare[v] for _, data in frames(bytes(rig.sink.data)) if (v := video_of(data)) in of_spare]
if not given:
    verdict(False, "the standby never took over")
pause = max(b - a for a, b in zip(rig.sink.times, rig.sink.times[1:]))
verdict(given[0] % 30 == 0 and pause < 2.6 and rig.gaps() > 0,
        f"the other encoder began {given[0] % 30} pictures after its keyframe, after a pause of {pause:.1f} s; {rig.gaps()} frames logged as gaps")
