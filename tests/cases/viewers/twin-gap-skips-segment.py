#!/usr/bin/env python3
"""nginx, with the rules of examples/nginx.conf, stands in front of twins. One is cut off from its relay for 1.6 s, and so misses a few
frames; the other misses none. Every playlist that the proxy hands out is read: none may tell players to skip (EXT-X-GAP, GAP=YES)
what the proxy itself serves whole. With `control` there is no cut."""
import sys
sys.dont_write_bytecode = True
from rig import *
feed = frames(clip(24))
rig = Rig()
rig.add_edge("twin", [], '[viewers]\nlisten = "127.0.0.1:8081"\nopen = true\nthreads = 1\n')
example = open(os.environ.get("NGINX_EXAMPLE") or os.path.join(os.path.dirname(BIN), "..", "examples", "nginx.conf")).read()
for old, new in (("192.0.2.11:8080", "127.0.0.1:8080"), ("192.0.2.12:8080", "127.0.0.1:8081"), ("/var/cache/nginx-lockstep", "cache"),
                 ("443 ssl http2", "127.0.0.1:8000")):
    example = example.replace(old, new)
open("nginx.conf", "w").write(
    f"daemon off; user {'root' if os.geteuid() == 0 else 'nobody'}; master_process off; pid nginx.pid; error_log /dev/null; events {{}}\n"
    "http { client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;\n"
    + re.sub(r".*ssl_certificate.*", "", example) + "}")
spawn(["nginx", "-p", DIR, "-c", "nginx.conf", "-e", "/dev/null"])
import rig as harness
harness.WEB = "http://127.0.0.1:8000/token-of-the-only-viewer/"
lists, wrong, skipped = [], [], set()


def player():
    query = ""
    while True:
        text = (get("live.m3u8" + query) or b"").decode()
        hint = re.search(r'HINT:TYPE=PART,URI="\d+-(\d+)\.(\d+)\.ts"', text)
        query = f"?_HLS_msn={hint[1]}&_HLS_part={hint[2]}" if hint else time.sleep(.2) or ""
        lists.append(text)
        gaps = re.findall(r'URI="([^"]+)",GAP=YES', text) + re.findall(r"#EXT-X-GAP\n#EXTINF:.*\n(.*)", text)
        if whole := [name for name in gaps if get(name)]:
            wrong.append(text)
            skipped.update(whole)


later(7, player)
if sys.argv[1:] != ["control"]:
    later(11.9, lambda: firewall("udp dport 7002 drop", "udp sport 7002 drop"))
    later(13.5, firewall)
play(feed, udp())
verdict(rig.alive() and len(lists) > 40 and not wrong,
        f"{len(wrong)} of {len(lists)} playlists said to skip what the proxy serves whole: {sorted(skipped)}; "
        f"the cut twin logged {rig.gaps()} frames in gaps, the other {len(rig.log('twin', 'gap'))} gaps")
