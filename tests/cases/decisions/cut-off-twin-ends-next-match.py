#!/usr/bin/env python3
"""Twins stand behind nginx, with the rules of examples/nginx.conf. The site has two matches on one feed, 14 s apart. One twin loses its line in the break.
Right outcome: once the other plays the second match, no viewer is given the first one's playlist, which says that the stream has ended.
With the argument `control`, no line is lost. $NGINX_EXAMPLE names the example file; by default it is looked for beside the program's folder."""
import sys
sys.dont_write_bytecode = True
from desk import *
example = open(os.environ.get("NGINX_EXAMPLE") or os.path.join(os.path.dirname(BIN), "..", "examples", "nginx.conf")).read()
feed = frames(clip(70))
begins = int(time.time()) + 10
ends = begins + 12
again = ends + 14
write("""name = "cup"
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
""" + "".join(f'oslo-{n} = {{ site = "oslo", listen = "127.0.0.{n + 1}:701{n}", status.listen = {7081 + n}, '
              f'viewers = {{ listen = "127.0.0.1:{8079 + n}", open = true, threads = 1 }} }}\n' for n in (1, 2))
      + f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n'
      f'[matches.next]\nfeeds = ["final"]\nfrom = {date(again)}\nuntil = {date(again + 600)}\n[[rights]]\nto = ["oslo"]\nmatches = ["semi", "next"]\n')
must("plan", "desk/cup.toml")
install("source", "relay", "oslo-1", "oslo-2")
start("source", "relay", "oslo-1", "oslo-2")
for old, new in (("192.0.2.11:8080", "127.0.0.1:8080"), ("192.0.2.12:8080", "127.0.0.1:8081"), ("/var/cache/nginx-lockstep", "cache"),
                 ("443 ssl http2", "127.0.0.1:8000")):
    example = example.replace(old, new)
open("nginx.conf", "w").write(
    f"daemon off; user {'root' if os.geteuid() == 0 else 'nobody'}; master_process off; pid nginx.pid; error_log /dev/null; events {{}}\n"
    "http { client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;\n"
    + re.sub(r".*ssl_certificate.*", "", example) + "}")
spawn(["nginx", "-p", DIR, "-c", "nginx.conf", "-e", "/dev/null"])
encode(feed)


def kind(port):
    text = sh(f"curl -s -m 2 --noproxy '*' http://127.0.0.1:{port}/a-token-of-some-viewer/feeds/final/live.m3u8 || true")
    return "ended" if b"ENDLIST" in text else "live" if b"#EXTINF" in text else "none"


until(ends + 4)
if "control" not in sys.argv:
    firewall("ip saddr 127.0.0.2 meta l4proto udp drop", "ip daddr 127.0.0.2 meta l4proto udp drop")
seen = []
while time.time() < ends + 34:
    cut, other, proxy = kind(8080), kind(8081), kind(8000)
    if VERBOSE:
        print(f"{time.time() - again:.1f}", cut, other, proxy)
    if time.time() > again + 2 and other == "live":
        seen.append(proxy)
    time.sleep(0.4)
verdict(len(seen) > 10 and "ended" not in seen, f"from 2 s after kick-off, while a twin played, {seen.count('ended')} of {len(seen)} viewers were given the ended playlist, and {seen.count('none')} none")
