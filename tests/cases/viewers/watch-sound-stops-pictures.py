#!/usr/bin/env python3
"""The feed has H.264 with MPEG-1 Layer II sound, which is ffmpeg's default for MPEG-TS and usual in broadcasting. A viewer of the watch
page in Chromium presses "Sound on". Whether or not the browser can play that sound, the pictures must go on: at least 25 in nine
seconds of ten. With `control` the sound is AAC."""
import sys
sys.dont_write_bytecode = True
from rig import *
import fcntl
mode = sys.argv[1] if sys.argv[1:] else ""
feed = frames(clip(38, audio="-c:a aac" if mode == "control" else "-c:a mp2", mux="-omit_video_pes_length 0 -pes_payload_size 0"))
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
later(0, lambda: play(feed, rtp(udp())))
time.sleep(5)
call("Page.navigate", page, url=WEB + "watch")
time.sleep(5)
call("Runtime.evaluate", page, userGesture=True, expression="document.querySelector('#sound').click()")
time.sleep(4)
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
