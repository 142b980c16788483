#!/usr/bin/python3 -B
"""nginx, with the rules of examples/nginx.conf, stands in front of twins. One has been cut off from the feed for 7 s, and knows it.
Four viewers then open live.ts. Right outcome: all get pictures, from the twin that plays. With `control` no twin is cut off.
$NGINX_EXAMPLE names the example file; by default it is looked for beside the program's folder."""
import sys
sys.dont_write_bytecode = True
from rig import *
example = open(os.environ.get("NGINX_EXAMPLE") or os.path.join(os.path.dirname(BIN), "..", "examples", "nginx.conf")).read()
feed = frames(clip(22))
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
if "control" not in sys.argv:
    later(7, lambda: firewall("udp dport 7002 drop", "udp sport 7002 drop"))
for n in range(4):
    later(14 + n / 10, lambda n=n: spawn(["curl", "-sN", "--noproxy", "*", "http://127.0.0.1:8000/a-token-of-some-viewer/live.ts"],
                                         stdout=open(f"{n}.ts", "wb")))
play(feed, udp())
pictures = [len(frames(open(f"{n}.ts", "rb").read())) - 1 for n in range(4)]
verdict(rig.alive() and min(pictures) > 120, f"in 8 s the four viewers got {pictures} pictures")
