#!/usr/bin/python3 -B
"""The encoder's time base jumps by 30 s in the middle of a group of pictures, and no packet is lost. Right outcome: HLS marks a
discontinuity, and serves every picture from before the jump. With `control` the jump is at a keyframe."""
import re, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import DIR
from tests.rig.loopback.viewers import get
from tests.rig.ts import frames

jump = 300 if CONTROL else 285
before, after = (frames(clip(16, video="-c:v libx264 -preset ultrafast -g 60 -b:v 600k", mux=f"-omit_video_pes_length 0 -output_ts_offset {offset}"))
                 for offset in (100, 130))
feed = before[:jump] + after[jump:]
rig = Chain(input="rtp://127.0.0.1:5000", outputs=[DIR + "/all.ts"])
time.sleep(2)
play(feed, rtp(udp()))
playlist = get("live.m3u8").decode()
served = b"".join(get(name) or b"" for name in re.findall(r"^[\d-]+\.ts$", playlist, re.M))
recorded = open("all.ts", "rb").read()
played = [n for n in range(180, jump) if feed[n][1] in recorded]
lacks = [n for n in played if feed[n][1] not in served]
verdict(rig.alive() and len(played) == jump - 180 and not lacks and "#EXT-X-GAP" not in playlist,
        f"HLS lacks {len(lacks)} pictures from before the jump that the edge played {lacks[:1] + lacks[-1:]}; the playlist has "
        f"{playlist.count('#EXT-X-GAP')} gap segments; the edge logged {rig.gaps() - rig.excused()} frames in gaps")
