#!/usr/bin/python3 -B
"""Six seconds after its encoder began, the only source restarts, and its input is cut for 2 s. So it comes back on its slate, and then returns to the match.
It is a race, so the encoder runs up to three times.
Right outcome: HLS numbers go on, and viewers get the match as soon as the decoder does.
With `control` the encoder's stamps begin at 1000 s, far from the slate's."""
import re, time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.viewers import get
from tests.rig.threads import in_background, later
from tests.rig.ts import frames

feed = frames(clip(26, "-c:v libx264 -preset ultrafast -g 25 -b:v 300k", rate=25, mux="-omit_video_pes_length 0" + " -output_ts_offset 1000" * CONTROL))
Path("slate.ts").write_bytes(clip(2, "-vf negate -c:v libx264 -preset ultrafast -g 25 -b:v 300k", rate=25))
rig = Chain("rtp://127.0.0.1:5000", source='slate = "slate.ts"')
for turn in range(3):
    time.sleep(2.7)
    zero, send, before = time.time(), udp(), len(rig.sink.data)
    encoder = in_background(play, feed, rtp(lambda datagram: 6.3 < time.time() - zero < 8.5 or send(datagram), ssrc=7 + turn))
    later(6.3, lambda: rig.restart("source"))
    numbers, segments, refused = [], {}, 0
    while encoder.is_alive():
        time.sleep(0.25)
        playlist = (get("live.m3u8") or b"").decode()
        refused += not playlist and time.time() > zero + 10
        numbers += map(int, re.findall(r"MEDIA-SEQUENCE:(\d+)", playlist))
        for name in re.findall(r"^\d.*\.ts$", playlist, re.M):
            segments[name] = segments.get(name) or get(name) or b""
    served, played = b"".join(segments.values()), bytes(rig.sink.data[before:])
    owed = [frame for at, frame in feed if 10 <= at < 22 and frame in played]
    if len(owed) < 250:
        verdict(False, f"could not judge: the decoder got only {len(owed)} pictures after the slate")
    lacking = sum(frame not in served for frame in owed)
    back = [step for step in zip(numbers, numbers[1:]) if step[1] < step[0]]
    if back or lacking > 25:
        break
verdict(not back and lacking <= 25, f"the media sequence stepped back {back}; HLS lacks {lacking} of the {len(owed)} pictures that the decoder got after the slate; {refused} playlists were refused")
