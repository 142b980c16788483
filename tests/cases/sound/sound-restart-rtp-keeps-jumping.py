#!/usr/bin/python3 -B
"""The only source of a sound-only feed is killed and started again. The edge's RTP sequence may jump forward there. Right outcome: from
3 s later on it rises by one, so that a receiver sees no loss. With `control` the source is not restarted."""
import struct, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.threads import later
from tests.rig.ts import frames

feed = frames(sh("ffmpeg -v error -f lavfi -i anoisesrc=r=48000:a=0.1:seed=1 -t 20 -c:a mp2 -f mpegts -"))
rig = Chain(input="rtp://127.0.0.1:5000", outputs=["rtp://127.0.0.1:6010"])
sink = Sink(6010)
time.sleep(4)
if not CONTROL:
    later(6, lambda: rig.restart("source"))
start = time.time()
play(feed, rtp(udp()))
time.sleep(2)
numbers = [struct.unpack_from(">H", sink.data, at + 2)[0] for at, t in zip(sink.offsets, sink.times) if t > start + 10]
jumps = [step - 1 for a, b in zip(numbers, numbers[1:]) if (step := (b - a) % 65536) != 1]
verdict(len(numbers) > 100 and len(jumps) <= rig.excused(),
        f"in the last {len(numbers)} datagrams the sequence jumped {len(jumps)} times, over {sum(jumps)} numbers")
