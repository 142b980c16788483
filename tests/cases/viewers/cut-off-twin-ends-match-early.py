#!/usr/bin/env python3
"""nginx, with the rules of examples/nginx.conf, stands in front of twins that have the right to a match. The first twin is cut off
10 s before the match ends. The second has every frame. A player that stays three segments behind follows the playlist through nginx.
Right outcome: the playlist never steps back, and the player gets the match to its end.
With the argument `control`, the second twin is the one that is cut off.
$NGINX_EXAMPLE names the example file; by default it is looked for beside the program's folder."""
import re, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import got
from tests.rig.loopback.desk import date, install, run, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.services import start_proxy
from tests.rig.loopback.viewers import get
from tests.rig.threads import later
from tests.rig.ts import frames, packets, pid

FPS = 30

feed = frames(clip(60, "-c:v libx264 -preset ultrafast -g 60 -sc_threshold 0 -b:v 300k"))
begins = int(time.time()) + 12
ends = begins + 32
write(ONE_RELAY + "".join(f'oslo-{n} = {{ site = "oslo", listen = "127.0.0.1:700{5 + n}", status.listen = {7082 + n}, '
                     f'viewers = {{ listen = "127.0.0.1:808{1 + n}", open = true, threads = 1 }} }}\n' for n in (0, 1)) +
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n[[rights]]\nto = ["oslo"]\nmatches = ["semi"]\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo-0", "oslo-1")
start("source", "relay", "oslo-0", "oslo-1")
start_proxy(8080, edges=(8081, 8082))
sent, port = encode(feed), 7006 if CONTROL else 7005
later(ends - 10 - time.time(), lambda: firewall(f"udp dport {port} drop", f"udp sport {port} drop"))
until(begins + 14)
# The player takes what each playlist lists, as players do: all but the newest two segments, until the end tag.
data, newest, back, following, has_ended = b"", 0, 0, 0, False
while time.time() < ends + 15 and not has_ended:
    text = (get("feeds/final/live.m3u8", 3) or b"").decode()
    names = [line for line in text.split("\n") if line and line[0] != "#"]
    if names:
        first, has_ended = int(re.search(r"MEDIA-SEQUENCE:(\d+)", text)[1]), "#EXT-X-ENDLIST" in text
        back, newest = max(back, newest - first - len(names)), max(newest, first + len(names))
        for number, name in enumerate(names if has_ended else names[:-2], first):
            if number >= following:
                data, following = data + (get("feeds/final/" + name, 3) or b""), number + 1
    time.sleep(0.5)
pictures = [(t, next(p for p in packets(frame) if pid(p) == 0x100)) for t, frame in list(sent)]
have, owed = got(pictures, data, ends - 14, ends)
verdict(has_ended and not back and owed - have < 5, f"the player got {have} of the match's last {owed} frames; the playlist "
        f"{'ended' if has_ended else 'did not end'}, and stepped back by {back} segments")
