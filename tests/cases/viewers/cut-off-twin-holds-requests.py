#!/usr/bin/env python3
"""nginx, with the rules of examples/nginx.conf, stands in front of twins, and six players follow the playlist through it as LL-HLS
players do. Groups of pictures last 2 s. One twin is cut off from its relay. It is to answer 503, so that the proxy asks the other, which has
every part: no request may take over 2 s, which is three times what the playlist has a player hold. With `control` there is no cut.
$NGINX_EXAMPLE names the example file; by default it is looked for beside the program's folder."""
import sys
sys.dont_write_bytecode = True
from rig import *
import http.client
mode = sys.argv[1] if sys.argv[1:] else ""
example = open(os.environ.get("NGINX_EXAMPLE") or os.path.join(os.path.dirname(BIN), "..", "examples", "nginx.conf")).read()
feed = frames(clip(36, "-c:v libx264 -preset ultrafast -g 60 -sc_threshold 0 -b:v 600k"))
rig = Rig()
rig.add_edge("twin", [], '[viewers]\nlisten = "127.0.0.1:8081"\nopen = true\nthreads = 1\n')
for old, new in (("192.0.2.11:8080", "127.0.0.1:8080"), ("192.0.2.12:8080", "127.0.0.1:8081"), ("/var/cache/nginx-lockstep", "cache"),
                 ("443 ssl http2", "127.0.0.1:8000")):
    example = example.replace(old, new)
open("nginx.conf", "w").write(
    f"daemon off; user {'root' if os.geteuid() == 0 else 'nobody'}; master_process off; pid nginx.pid; error_log /dev/null; events {{}}\n"
    "http { client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;\n"
    + re.sub(r".*ssl_certificate.*", "", example) + "}")
spawn(["nginx", "-p", DIR, "-c", "nginx.conf", "-e", "/dev/null"])
longest, parts, asked = [0] * 6, [0] * 6, [None] * 6
threading.excepthook = lambda _: None  # The players end when nginx does.


def player(n):
    connection = http.client.HTTPConnection("127.0.0.1", 8000)

    def fetch(name):
        asked[n] = time.time()
        connection.request("GET", f"/token-of-viewer-number-{n}/{name}")
        response = connection.getresponse()
        body = response.read()
        longest[n], asked[n] = max(longest[n], time.time() - asked[n]), None
        return body if response.status == 200 else b""
    query = ""
    while True:
        hint = re.search(r'HINT:TYPE=PART,URI="(\d+-(\d+)\.(\d+)\.ts)"', fetch("live.m3u8" + query).decode())
        query = f"?_HLS_msn={hint[2]}&_HLS_part={hint[3]}" if hint else ""
        parts[n] += bool(fetch(hint[1])) if hint else bool(time.sleep(.2))


def fail():
    if mode != "control":
        firewall("udp dport 7002 drop", "udp sport 7002 drop")


for n in range(6):
    later(9 + .3 * n, lambda n=n: player(n))
later(14, fail)
play(feed, udp())
waits = [round(max(most, time.time() - since if since else 0), 1) for most, since in zip(longest, asked)]
verdict(rig.nodes["twin"].poll() is None and min(parts) > 80 and max(waits) < 2,
        f"the players' longest requests took {waits} s, and they got {parts} parts of about 130")
