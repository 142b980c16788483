#!/usr/bin/env python3
"""One encoder feeds two legs with the same stream: raw UDP in ffmpeg's default datagrams of 1,472 bytes, and SRT in its default of 1,316.
The encoder restarts three times, within 100 ms. The decoder may miss pictures, but must get no part of one. With `control` both legs have 1,316."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import SrtSender, play, udp
from tests.rig.threads import later
from tests.rig.ts import frames, packets, payload, pid

size = 1316 if CONTROL else 1472
# With B-frames, some pictures fit one datagram, which is then the same on both legs.
runs = [frames(clip(2.5, f"-vf scale=640:360,hue=h={run * 70} -c:v libx264 -preset superfast -bf 2 -g 60 -b:v 1M -maxrate 1M -bufsize 1M",
                    rate=60)) for run in range(4)]
rig = Chain(input=["udp://127.0.0.1:5000", "srt://127.0.0.1:5100?mode=listener"])
senders = [SrtSender("srt://127.0.0.1:5100", 4000 + run) for run in range(len(runs))]
time.sleep(3)
for feed, second in zip(runs, senders):
    first = udp()

    def send(frame):
        for leg, step in (first, size), (second, 1316):
            for at in range(0, len(frame), step):
                leg(frame[at:at + step])
    play(feed, send, size=1 << 23)
    later(.05, second.process.kill)
    time.sleep(.1)
rig.finish([])


def pictures(feed):
    return [b"".join(payload(p) for p in packets(frame) if pid(p) == 0x100) for _, frame in feed]


whole = {picture for feed in runs for picture in pictures(feed)}
got = pictures(frames(bytes(rig.sink.data)))
parts = [f"{len(picture)} bytes" for picture in got if picture not in whole]
verdict(rig.alive() and len(got) > len(whole) * .8 and not parts,
        f"the decoder got {len(got)} pictures of {len(whole)}; not the encoder's: {', '.join(parts) or 'none'}")
