#!/usr/bin/python3 -B
"""A feed of sound alone at a constant mux rate, as broadcast radio has. It reaches the only source as raw UDP, and the encoder's
network drops out three times for 2 s. Right outcome: the frames of each dropout are logged as a gap (FRAME-5).
With `control` the same datagrams come as RTP."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import packets

data = sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000:seed=1 -t 18 -c:a aac -b:a 128k -muxrate 400k -f mpegts -")
pcr = lambda p: (int.from_bytes(p[6:11], "big") >> 7) / 90000 if p[3] & 0x20 and p[4] and p[5] & 0x10 else None
feed, now = [], next(pcr(p) for p in packets(data) if pcr(p) is not None)
for at in range(0, len(data), 1316):
    now = max([now, *(pcr(p) or 0 for p in packets(data[at:at + 1316]))])
    feed.append((now, data[at:at + 1316]))
holes = (4.1, 9.2, 13.7)
rig, raw, times = Chain(f"{'rtp' if CONTROL else 'udp'}://127.0.0.1:5000"), udp(), iter(t for t, _ in feed)


def link(datagram):
    now = next(times)
    if not any(0 <= now - hole < 2 for hole in holes):
        raw(datagram)


time.sleep(2)
play(feed, rtp(link) if CONTROL else link)
rig.finish([])
pcrs = [pcr(p) for p in packets(bytes(rig.sink.data)) if pcr(p) is not None]
seen = [round(b - a, 2) for a, b in zip(pcrs, pcrs[1:]) if b - a > 1]
logged = [gap["last"] - gap["first"] + 1 for gap in rig.log("edge", "gap") if "woke" not in gap["cause"]]
verdict(rig.alive() and sum(count >= 8 for count in logged) == len(holes),
        f"the decoder's stream has holes of {seen} s; the edge logged gaps of {logged} frames")
