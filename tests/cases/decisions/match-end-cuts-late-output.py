#!/usr/bin/env python3
"""A site has the right to a match, which lasts "until its last frame has played". Its decoder's output has `offset=800ms`.
Right outcome: the decoder gets every frame of the match.
With the argument `hls`, the site serves viewers, and a client fetches every listed segment at once. It must get every frame too.
With the argument `local`, only the site's local.toml has that offset.
With the argument `control`, the site has the right to the feed, with no end."""
import json, sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, got
from tests.rig.loopback.desk import date, install, report, run, start, until, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.viewers import get
from tests.rig.ts import frames, packets, pid

FPS = 30

HLS, LOCAL = "hls" in sys.argv[1:], "local" in sys.argv[1:]
feed = frames(clip(45))
begins = int(time.time()) + 16
ends = begins + 12
end = 'viewers = { listen = "127.0.0.1:8080", open = true, threads = 1 }' if HLS else 'feeds.final.outputs = "udp://127.0.0.1:6000?offset=800ms"'
if LOCAL:
    end = end.replace("6000?offset=800ms", "6002")
write(ONE_RELAY + f'oslo = {{ status.listen = 7082, {end} }}\n[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n'
      '[[rights]]\nto = ["oslo"]\n' + ('feeds = ["final"]\n' if CONTROL else 'matches = ["semi"]\n'))
run("plan", "desk/cup.toml")
install("source", "relay", "oslo")
if LOCAL:
    open("hosts/oslo/local.toml", "w").write('feeds.final.outputs = "udp://127.0.0.1:6000?offset=800ms"\n')
start("source", "relay", "oslo")
sink, sent, segments = Sink(6000), encode(feed), {}
while time.time() < ends + 8:
    for name in (get("feeds/final/live.m3u8", 2) or b"").decode().split("\n") if HLS else ():
        if name and name[0] != "#" and not segments.get(name):
            segments[name] = get("feeds/final/" + name, 2) or b""
    time.sleep(0.1)
until(ends + 22)
data = b"".join(segments.values()) if HLS else bytes(sink.data)
# A segment may begin with tables of its own, so pictures are known by their first packet.
pictures = [(t, next(p for p in packets(frame) if pid(p) == 0x100)) for t, frame in list(sent)]
have, owed = got(pictures, data, ends - 6, ends)
row = report("source", "--match", "semi")["oslo"]
log = [json.loads(line) for line in open("oslo.log") if line.startswith("{")]
logged = sum(l["last"] - l["first"] + 1 for l in log if l["event"] in ("gap", "output_gap") and "joining" not in l.get("cause", ""))
verdict(owed - have <= (2 if LOCAL else logged), f"{'HLS segments hold' if HLS else 'the decoder got'} {have} of the match's last {owed} frames; {logged} are logged as gaps; "
        f"the report says missed {row['frames_missed']}, unrecorded {row['unrecorded_seconds']} s, availability {row['availability_percent']}%")
