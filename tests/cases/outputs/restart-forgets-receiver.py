#!/usr/bin/env python3
"""An edge has an RTP output with `pkt_size=376`, and a UDP output with `offset=-700ms`. It is killed, and started at once with the offset
at 800 ms. The RTP numbers must not step back, and no picture may come twice. With `control` it reloads instead."""
import struct

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import spawn
from tests.rig.threads import later
from tests.rig.ts import frames, packets, pid

feed = frames(clip(22, mux="-omit_video_pes_length 0"))
small, moved = Sink(6100), Sink(6102)
rig = Chain(outputs=["rtp://127.0.0.1:6100?pkt_size=376", "udp://127.0.0.1:6102?offset=-700ms"])


def change():
    text = open("edge.toml").read()
    open("edge.toml", "w").write(text.replace("-700ms", "800ms"))
    spawn([BIN, "reload", "edge.toml"]).wait() if CONTROL else rig.restart("edge")


later(14, change)
rig.finish(play(feed, udp()), 3)
numbers = [struct.unpack_from(">H", small.data, at + 2)[0] for at in small.offsets]
least = min((b - a + 32768) % 65536 - 32768 for a, b in zip(numbers, numbers[1:]))
pictures = [p for p in packets(bytes(moved.data)) if pid(p) == 0x100 and p[1] & 0x40]
twice = len(pictures) - len(set(pictures))
verdict(rig.alive() and least > 0 and not twice and len(pictures) > 560,
        f"RTP's least step is {least}; the moved output gave {len(pictures)} of {len(feed)} pictures, {twice} of them twice")
