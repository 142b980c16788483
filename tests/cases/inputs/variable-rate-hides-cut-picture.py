#!/usr/bin/python3 -B
"""ffmpeg's stream, with sound and no stated lengths, comes as raw UDP. Its encoder has left out 1, 2 and 4 pictures at three earlier moments.
Then the network drops out for about a third of a second, from the middle of one picture to the start of another. As happens one time in 16,
the video's counter fits. Right outcome: the half picture is not played. With `control` the encoder has left out none."""
import time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import DIR
from tests.rig.ts import frames, packets, pid

drops = "0" if CONTROL else "gt(N,40)+2*gt(N,80)+4*gt(N,120)"
feed = frames(clip(12, f"-vf \"setpts='PTS+{drops}'\" -vsync vfr -c:v libx264 -preset ultrafast -g 30 -b:v 2M"))
video = lambda data: b"".join(p for p in packets(data) if pid(p) == 0x100)
HEAD = 2 * 1316
first, count = next((a, n) for n in range(9, 14) for a in range(241, 255)
                    if len(video(feed[a][1][HEAD:] + b"".join(data for _, data in feed[a + 1:a + n]))) // 188 % 16 == 0)
rig = Chain(outputs=[DIR + "/all.ts"])
time.sleep(1)
play(feed[:first] + [(feed[first][0], feed[first][1][:HEAD])] + feed[first + count:], udp())
time.sleep(2)
played = [video(data) for _, data in frames(open("all.ts", "rb").read())]
is_played = feed[first][1][:HEAD] in played
if VERBOSE:
    rig.show()
verdict(rig.alive() and len(played) > 200 and not is_played, f"{HEAD} of the {len(video(feed[first][1]))} bytes of picture {first} came, and were "
        f"{'played' if is_played else 'skipped'}; {count} pictures were harmed, and {rig.gaps('damaged')} logged")
