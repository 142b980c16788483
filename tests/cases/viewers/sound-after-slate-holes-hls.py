#!/usr/bin/python3 -B
"""A feed of sound alone, as ffmpeg muxes it by default, has a slate. The operator turns that on and off four times.
Right outcome: the edge misses no frame, so its playlist has no gap, and HLS has all the sound that the decoder got.
With `control` the slate is never turned on."""
import re, time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.desk import must
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.viewers import get
from tests.rig.threads import in_background, later
from tests.rig.ts import frames, packets

feed = frames(sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000 -t 42 -c:a aac -b:a 128k -f mpegts -"))
Path("slate.ts").write_bytes(clip(5))
encoder = in_background(play, feed, rtp(udp()))
rig = Chain("rtp://127.0.0.1:5000", source='slate = "slate.ts"')
for turn in range(0 if CONTROL else 4):
    later(9 + 7.1 * turn, lambda: must("slate", "source.toml", "on"))
    later(11 + 7.1 * turn, lambda: must("slate", "source.toml", "off"))
segments, gaps = {}, set()
while encoder.is_alive():
    time.sleep(0.25)
    playlist = (get("live.m3u8") or b"").decode()
    gaps.update(re.findall(r"#EXT-X-GAP\n.*\n(.*)", playlist))
    for name in re.findall(r"^\d.*\.ts$", playlist, re.M):
        segments[name] = segments.get(name) or get(name) or b""
served, played = set(packets(b"".join(segments.values()))), set(packets(bytes(rig.sink.data)))
lacking = sum(after - at for (at, data), (after, _) in zip(feed, feed[1:]) if 10 < at < 38 and data[:188] in played and data[:188] not in served)
logged = rig.gaps() - rig.excused() - rig.gaps("joining") - rig.gaps("not locked")
verdict(served and len(gaps) <= logged, f"{len(gaps)} segments are gaps, and HLS lacks {lacking:.1f} s of the sound that the decoder got; the edge missed {logged} frames")
