#!/usr/bin/env python3
"""ffmpeg copies a live feed into the source's named pipe. As always, it first studies its input for 5 s, and then writes that all at
once. From then on it is live, so 15 s later pictures must leave the edge about 1.2 s after they reached ffmpeg: 2 s at most.
With `control` the same ffmpeg sends to the source by UDP."""
import bisect, os, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import spawn
from tests.rig.ts import frames, packets, payload, pid, stamp

feed = frames(clip(26, audio="-an", mux="-omit_video_pes_length 0"))
os.mkfifo("encoder")
rig = Chain(input="udp://127.0.0.1:5000" if CONTROL else "encoder")
spawn(["ffmpeg", "-y", "-v", "error", "-i", "udp://127.0.0.1:4000", "-c", "copy", "-copyts", "-mpegts_copyts", "1", "-flush_packets", "1",
       "-omit_video_pes_length", "0", "-f", "mpegts", "udp://127.0.0.1:5000?pkt_size=1316" if CONTROL else "encoder"])
time.sleep(1.5)
sent = play(feed, udp(4000))
starts = lambda data: [(188 * n, stamp(payload(p)[9:14])) for n, p in enumerate(packets(bytes(data))) if pid(p) == 0x100 and p[1] & 0x40]
sent_at = {starts(data)[0][1]: t for t, data in sent}
left = [(rig.sink.times[bisect.bisect_right(rig.sink.offsets, at) - 1], sent_at[pts]) for at, pts in starts(rig.sink.data)]
delays = sorted(out - came for out, came in left if out > sent[0][0] + 20) or [99]
verdict(rig.alive() and delays[len(delays) // 2] < 2,
        f"after 20 s, {len(delays)} pictures left {delays[0]:.2f} to {delays[-1]:.2f} s after they reached ffmpeg")
