#!/usr/bin/python3 -B
"""ffmpeg plays a transport stream with AAC sound into the source (`-re -i clip.ts -c copy`), which it does in lumps of a third of a
second. The edge plays every frame. Right outcome: /health passes, no stall is logged, and neither the wall nor the report has missed
frames or unrecorded time. With `control` ffmpeg leaves the sound out, and then sends evenly."""
import csv, http.client, re, subprocess, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.sandbox import DIR, sh, spawn

open("clip.ts", "wb").write(clip(26, audio="-c:a aac -b:a 48k"))
rig = Chain(outputs=[DIR + "/all.ts"])
time.sleep(2)
spawn(["ffmpeg", "-re", "-i", "clip.ts", "-c", "copy", *["-an"] * CONTROL, "-f", "mpegts", "udp://127.0.0.1:5000?pkt_size=1316"])
time.sleep(6)
before, failed, began = len(rig.log("edge", "stall")), 0, time.time()
for _ in range(200):
    time.sleep(.06)
    connection = http.client.HTTPConnection("127.0.0.1", 7082)
    connection.request("GET", "/health?feed=feed")
    failed += connection.getresponse().status != 200
stalls = len(rig.log("edge", "stall")) - before
wall = re.search(r"^ +edge .*", subprocess.run([BIN, "status", "source.toml"], stdout=subprocess.PIPE, text=True).stdout, re.M)[0]
period = [time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(at)) for at in (began, began + 10)]
time.sleep(5)
row = next(csv.DictReader(sh(f"'{BIN}' report source.toml --from {period[0]} --to {period[1]}").decode().splitlines()))
verdict(rig.alive() and not failed and not stalls and "up to" not in wall and float(row["unrecorded_seconds"]) == 0,
        f"{rig.gaps() - rig.excused()} frames in gaps; /health failed {failed} times of 200; {stalls} stalls logged; the wall: {' '.join(wall.split())}; "
        f"the report of 10 s: {row['frames_played']} played, {row['frames_missed']} missed, {row['unrecorded_seconds']} s unrecorded")
