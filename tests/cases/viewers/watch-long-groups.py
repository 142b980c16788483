#!/usr/bin/env python3
"""The encoder sends closed groups of pictures of 15 s, so some segments open with no keyframe. Nothing fails. A viewer opens the watch page in
Chromium 17 s into the feed. From 5 s later it must show at least 25 pictures in nine seconds of ten. With `control` the groups last 8.3 s."""
import sys
sys.dont_write_bytecode = True
from rig import *
import fcntl
group = 250 if "control" in sys.argv else 450
feed = frames(clip(44, f"-c:v libx264 -preset veryfast -b:v 300k -bf 3 -sc_threshold 0 -g {group}", mux="-omit_video_pes_length 0"))
rig = Rig(input="rtp://127.0.0.1:5000")
(its_in, orders), (answers, its_out) = os.pipe(), os.pipe()
its = [fcntl.fcntl(end, fcntl.F_DUPFD, 100) for end in (its_in, its_out)]
spawn(["bash", "-c", "exec chromium --headless=new --no-sandbox --disable-gpu --disable-background-networking --no-proxy-server "
       f"--remote-debugging-pipe --user-data-dir=browser about:blank 3<&{its[0]} 4>&{its[1]}"], pass_fds=its)
unread = b""


def call(method, session=None, **params):
    global unread
    os.write(orders, json.dumps({"id": 1, "method": method, "params": params, **({"sessionId": session} if session else {})}).encode() + b"\0")
    while True:
        while b"\0" not in unread:
            unread += os.read(answers, 65536)
        message, unread = unread.split(b"\0", 1)
        if "id" in json.loads(message):
            return json.loads(message).get("result")


page = call("Target.attachToTarget", targetId=call("Target.createTarget", url="about:blank")["targetId"], flatten=True)["sessionId"]
start, send = time.time(), udp()
later(0, lambda: play(feed, rtp(send)))
time.sleep(17)
call("Page.navigate", page, url=WEB + "watch")
time.sleep(start + 22 - time.time())
counts, errors = [], set()
for _ in range(21):
    time.sleep(1)
    count, error = call("Runtime.evaluate", page, returnByValue=True, expression="(v => [v.getVideoPlaybackQuality().totalVideoFrames, "
                        "v.error?.message.slice(0, 60)])(document.querySelector('video'))")["result"]["value"]
    counts.append(count)
    errors |= {error} - {None}
call("Browser.close")
time.sleep(1)
shown = [b - a if b >= a else b for a, b in zip(counts, counts[1:])]
verdict(rig.alive() and sum(n >= 25 for n in shown) >= 18, f"pictures in each second: {shown}; the edge logged {rig.gaps()} frames in gaps; {sorted(errors)}")
