#!/usr/bin/env python3
"""nginx, with the rules of examples/nginx.conf, stands in front of twins, and three LL-HLS players follow the playlist through it.
One datagram is lost between the encoder and the source, so both twins list one gap. Two seconds later the first twin is cut off from
its relay (`frozen`: it is paused). The second has every later part, so no request may take over 2 s; players hold 0.63 s.
With `control` no datagram is lost. $NGINX_EXAMPLE names the example file; by default it is looked for beside the program's folder."""
import sys
sys.dont_write_bytecode = True
from rig import *
import http.client
example = open(os.environ.get("NGINX_EXAMPLE") or os.path.join(os.path.dirname(BIN), "..", "examples", "nginx.conf")).read()
feed = frames(clip(42, "-c:v libx264 -preset ultrafast -g 60 -sc_threshold 0 -b:v 600k"))
rig = Rig()
rig.add_edge("twin", [], '[viewers]\nlisten = "127.0.0.1:8081"\nopen = true\nthreads = 1\n')
time.sleep(4)
for old, new in (("192.0.2.11:8080", "127.0.0.1:8080"), ("192.0.2.12:8080", "127.0.0.1:8081"), ("/var/cache/nginx-lockstep", "cache"),
                 ("443 ssl http2", "127.0.0.1:8000")):
    example = example.replace(old, new)
open("nginx.conf", "w").write(
    f"daemon off; user {'root' if os.geteuid() == 0 else 'nobody'}; master_process off; pid nginx.pid; error_log /dev/null; events {{}}\n"
    "http { client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;\n"
    + re.sub(r".*ssl_certificate.*", "", example) + "}")
spawn(["nginx", "-p", DIR, "-c", "nginx.conf", "-e", "/dev/null"])
longest, parts, asked = [0] * 3, [0] * 3, [None] * 3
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


if "control" not in sys.argv:
    at, data = feed[16 * 30]
    feed[16 * 30] = at, data[:1316] + data[2632:]
for n in range(3):
    later(10 + .3 * n, lambda n=n: player(n))
later(19, lambda: rig.nodes["edge"].send_signal(signal.SIGSTOP) if "frozen" in sys.argv else firewall("udp dport 7002 drop", "udp sport 7002 drop"))
play(feed, udp())
waits = [round(max(most, time.time() - since if since else 0), 1) for most, since in zip(longest, asked)]
verdict(rig.alive() and min(parts) > 80 and max(waits) < 2,
        f"the players' longest requests took {waits} s, and they got {parts} parts of about 155; "
        f"the second twin's gaps: {[(g['last'] - g['first'] + 1, g['cause']) for g in rig.log('twin', 'gap')]}")
