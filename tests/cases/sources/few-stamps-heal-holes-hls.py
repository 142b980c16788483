#!/usr/bin/python3 -B
"""Two sources have one encoder that stamps only every 15th picture, the standby 0.5 s later. A scrambled feed does the same. The leader is
cut off for 6 s, and the standby takes over. The edge plays every picture.

Right outcome: its HLS playlist has no gap. Control: every picture has a stamp."""
import re, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.situations.streams import cut_off_leader
from tests.rig.loopback.viewers import get
from tests.rig.threads import in_background, later
from tests.rig.ts import frames, packets, without_stamp

feed = [(t, b"".join(map(without_stamp, packets(data))) if n % 15 and not CONTROL else data)
        for n, (t, data) in enumerate(frames(clip(20, mux="-omit_video_pes_length 0")))]
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(4)
later(8, lambda: cut_off_leader(6))
later(0.5, lambda: play(feed, rtp(udp(5002))))
encoder, listed, holes = in_background(play, feed, rtp(udp())), set(), set()
while encoder.is_alive():
    playlist = (get("live.m3u8", 2) or b"").decode()
    listed |= set(re.findall(r"^\d+-(\d+)\.ts", playlist, re.M))
    holes |= set(re.findall(r"#EXT-X-GAP\n(?:#.*\n)*\d+-(\d+)\.ts", playlist))
    time.sleep(0.5)
verdict(len(listed) > 15 and not holes, f"of {len(listed)} segments, {sorted(holes)} are gaps; the edge logs gaps of {rig.gaps()} frames; "
                                        f"{[line['message'] for line in rig.log('standby', 'epoch')]}")
