#!/usr/bin/env python3
"""A viewer has the watch page open in Chromium. The encoder's output is lost for 6 s, and comes back.
Right outcome: the picture stands still and then goes on, and never steps back. With `control` the pause is 2 s."""
import sys
sys.dont_write_bytecode = True
from rig import *
import fcntl
PAUSE = 2 if "control" in sys.argv else 6
feed = frames(clip(30, "-c:v libx264 -preset veryfast -b:v 300k -g 60 -tune zerolatency", mux="-omit_video_pes_length 0"))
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
later(0, lambda: play(feed, rtp(lambda datagram: 15.5 < time.time() - start < 15.5 + PAUSE or send(datagram))))
time.sleep(4)
call("Page.navigate", page, url=WEB + "watch")
time.sleep(start + 12 - time.time())
# Each picture is dated by its segment, since the media's own times start afresh when the player reopens.
call("Runtime.evaluate", page, expression="""shown = []; (function note(_, picture) {
  const video = document.querySelector('video');
  const segment = picture && player.hls.latestLevelDetails?.fragments.findLast((one) => one.start <= picture.mediaTime + 0.1);
  if (segment) shown.push([Date.now(), segment.programDateTime + 1000 * (picture.mediaTime - segment.start)]);
  video.requestVideoFrameCallback(note);
})()""")
time.sleep(start + 29 - time.time())
shown = call("Runtime.evaluate", page, returnByValue=True, expression="shown")["result"]["value"]
call("Browser.close")
time.sleep(1)
back = [(round(at / 1000 - start, 1), round(before - date)) for (_, before), (at, date) in zip(shown, shown[1:]) if date < before - 100]
again = [at / 1000 - start - 15.5 - PAUSE for at, date in shown if date / 1000 - start > 15.5 + PAUSE]
verdict(rig.alive() and len(shown) > 30 and not back,
        f"steps back (second, ms): {back}; {len(again)} pictures after the pause, the first {min(again, default=0):.1f} s after it")
