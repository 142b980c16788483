#!/usr/bin/env python3
"""One ffmpeg feeds two legs through its tee muxer, RTP and RIST, all with default settings. Its two muxers give the pictures the same
stamps, but only one writes a PCR with every picture. The RTP leg dies for good. The decoder may see a pause, but no picture twice and none out of order. With `control`
both muxers write a PCR with every picture."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.sandbox import firewall, sh, spawn
from tests.rig.threads import later
from tests.rig.ts import frames, packets, payload, pid


def pictures(data):
    """Each picture's coded bytes, without the PES header."""
    whole = (b"".join(payload(p) for p in packets(frame) if pid(p) == 0x100) for _, frame in frames(data))
    return [pes[9 + pes[8]:] for pes in whole if pes]


sh("ffmpeg -v error -f lavfi -i testsrc2=s=320x180:r=60 -t 10 -threads 1 -c:v libx264 -preset ultrafast -g 60 -b:v 1M clip.mp4")
index = {picture: i for i, picture in enumerate(pictures(sh("ffmpeg -v error -i clip.mp4 -c copy -f mpegts -")))}
options = ":pcr_period=1" if CONTROL else ""
rig = Chain(input=["rtp://127.0.0.1:5000", "rist://@127.0.0.1:5100"])
time.sleep(2)
later(5, lambda: firewall("udp dport 5000 drop"))
spawn(["ffmpeg", "-re", "-i", "clip.mp4", "-c", "copy", "-map", "0", "-f", "tee",
       f"[f=rtp_mpegts]rtp://127.0.0.1:5000|[f=mpegts{options}]rist://127.0.0.1:5100"]).wait()
rig.finish([], 3)
order = [index[picture] for picture in pictures(bytes(rig.sink.data)) if picture in index]
twice = len(order) - len(set(order))
back = [f"{a}->{b}" for a, b in zip(order, order[1:]) if b <= a]
verdict(rig.alive() and len(set(order)) > len(index) * .8 and not back,
        f"the decoder got {len(set(order))} of {len(index)} pictures, {twice} of them twice; steps back: {', '.join(back) or 'none'}")
