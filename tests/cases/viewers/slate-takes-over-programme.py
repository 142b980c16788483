#!/usr/bin/python3 -B
"""A programme has two renditions from one encoder, `hd` and `sd`, and each has a slate. The input of `hd` fails, so its slate goes up, while `sd` has the match.
Right outcome: the programme's playlist still offers `sd`, so viewers can watch the match. With `control` the feeds have no slate."""
import re, time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.viewers import get
from tests.rig.ts import frames

feed = frames(clip(32, mux="-omit_video_pes_length 0"))
Path("slate.ts").write_bytes(clip(2, "-vf negate -c:v libx264 -preset ultrafast -g 30 -b:v 600k"))
slate = "" if CONTROL else ', slate = "slate.ts"'
desk.host("source", "source", f"""{desk.server_keys(7000, 7001)}
feeds.hd = {{ input = "udp://127.0.0.1:5000"{slate} }}
feeds.sd = {{ input = "udp://127.0.0.1:5001"{slate} }}""", "--feed", "hd", "--feed", "sd")
desk.host("relay", "relay", desk.server_keys(7001, 7000))
desk.host("edge", "edge", f"""{desk.server_keys(7002, 7001)}
feeds = {{ hd = {{}}, sd = {{}} }}
viewers = {{ listen = "127.0.0.1:8080", open = true, threads = 1, programmes = {{ final = ["hd", "sd"] }} }}""")


def offered():
    return re.findall(r"feeds/(\w+)/", (get("programmes/final/live.m3u8") or b"").decode())


zero = time.time()
encode([frame for frame in feed if frame[0] < 20], 5000)
encode(feed, 5001)
desk.start("source", "relay", "edge")
desk.until(zero + 19)
if offered() != ["hd", "sd"]:
    verdict(False, f"could not judge: at first the programme offered {offered()}")
desk.until(zero + 25)
answers = [time.sleep(0.5) or offered() for _ in range(12)]
stays = get("feeds/hd/live.m3u8?rendition=1") is not None
said = [line["message"] for line in desk.log("edge", "programme_trouble")]
verdict(all("sd" in answer for answer in answers),
        f"{sum('sd' in answer for answer in answers)} of 12 playlists offered the match, and the last lists {answers[-1]}; "
        f"players of hd are {'not ' * stays}told to change; the edge logged {said}")
