#!/usr/bin/env python3
"""An edge that records is killed while it writes a frame, and is started again. What it adds must leave a recording of whole frames
only, with every packet on the 188-byte grid. With `control` it is killed between two frames."""
import os, sys, threading, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import sh, spawn
from tests.rig.ts import frames

feed = frames(sh("ffmpeg -v error -f lavfi -i testsrc2=s=640x360:r=25 -t 24 -threads 1 -vf noise=alls=60:allf=t "
                 "-c:v mpeg2video -g 1 -q:v 12 -f mpegts -"))
rig = Chain(outputs=["match.ts"])
done = threading.Event()
threading.Thread(target=lambda: (play(feed, udp()), done.set()), daemon=True).start()
# Processes of their own, on two processors, since a write takes well under a millisecond and may hold one of them.
WATCH = """
import os, sys, time
edge, control = int(sys.argv[1]), sys.argv[2] == "True"
os.sched_setaffinity(0, {int(sys.argv[3])})
file = os.open("match.ts", os.O_RDONLY)
end, size = time.time() + 2, os.fstat(file).st_size
while time.time() < end:
    now = os.fstat(file).st_size
    if now != size and (control or (now - size) % 188):
        break
if CONTROL:
    time.sleep(0.015)
os.kill(edge, 9)
"""
time.sleep(6)
kills = 0
while kills < 5 and not done.is_set():
    watchers = [spawn([sys.executable, "-c", WATCH, str(rig.nodes["edge"].pid), str(CONTROL), str(processor)])
                for processor in sorted(os.sched_getaffinity(0))[:2]]
    while all(watcher.poll() is None for watcher in watchers):
        time.sleep(0.01)
    for watcher in watchers:
        watcher.kill()
        watcher.wait()
    kills += 1
    rig.restart("edge")
    time.sleep(2.5)
done.wait()
time.sleep(2)
data = open("match.ts", "rb").read()
at, foreign, whole, scraps = 0, 0, 0, []
for _, frame in feed:
    found = data.find(frame, at, at + 4 * len(frame) + (1 << 20))
    if found >= 0:
        scraps += [found - at] * (found > at)
        whole, at = whole + 1, found + len(frame)
scraps += [len(data) - at] * (len(data) > at)
off_grid = sum(byte != 0x47 for byte in data[::188])
verdict(rig.alive() and whole > 100 and not scraps and not off_grid,
        f"after {kills} kills the recording has {whole} whole frames and {len(scraps)} cut ones {scraps}; {off_grid} of its "
        f"{len(data) // 188} packets are off the grid")
