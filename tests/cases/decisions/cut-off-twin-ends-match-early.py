#!/usr/bin/env python3
"""nginx, with the rules of examples/nginx.conf, stands in front of twins that have the right to a match. The first twin is cut off
10 s before the match ends. The second has every frame. A player that stays three segments behind follows the playlist through nginx.
Right outcome: the playlist never steps back, and the player gets the match to its end.
With the argument `control`, the second twin is the one that is cut off.
$NGINX_EXAMPLE names the example file; by default it is looked for beside the program's folder."""
import sys
sys.dont_write_bytecode = True
from desk import *
CONTROL, FPS = "control" in sys.argv[1:], 30


PLAN = """name = "cup"
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
"""
example = open(os.environ.get("NGINX_EXAMPLE") or os.path.join(os.path.dirname(BIN), "..", "examples", "nginx.conf")).read()
feed = frames(clip(60, "-c:v libx264 -preset ultrafast -g 60 -sc_threshold 0 -b:v 300k"))
begins = int(time.time()) + 12
ends = begins + 32
write(PLAN + "".join(f'oslo-{n} = {{ site = "oslo", listen = "127.0.0.1:700{5 + n}", status.listen = {7082 + n}, '
                     f'viewers = {{ listen = "127.0.0.1:808{1 + n}", open = true, threads = 1 }} }}\n' for n in (0, 1)) +
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n[[rights]]\nto = ["oslo"]\nmatches = ["semi"]\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo-0", "oslo-1")
start("source", "relay", "oslo-0", "oslo-1")
for old, new in (("192.0.2.11:8080", "127.0.0.1:8081"), ("192.0.2.12:8080", "127.0.0.1:8082"), ("/var/cache/nginx-lockstep", "cache"),
                 ("443 ssl http2", "127.0.0.1:8080")):
    example = example.replace(old, new)
open("nginx.conf", "w").write(
    f"daemon off; user {'root' if os.geteuid() == 0 else 'nobody'}; master_process off; pid nginx.pid; error_log /dev/null; events {{}}\n"
    "http { client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;\n"
    + re.sub(r".*ssl_certificate.*", "", example) + "}")
spawn(["nginx", "-p", DIR, "-c", "nginx.conf", "-e", "/dev/null"])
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
