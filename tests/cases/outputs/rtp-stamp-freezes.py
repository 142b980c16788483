#!/usr/bin/env python3
"""One twin's line is down for 7 hours, as overnight, while the feed goes on and off. A mock moves every node's monotonic clocks on
together, in four steps, to save the wait. When the line is back, both twins must send the same RTP stamps, and those must advance.
With `control` the line is down for 6 hours."""
import struct, time

from tests.rig.case import CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.host_faults import mock_passing_time
from tests.rig.loopback.sandbox import firewall
from tests.rig.ts import frames

hours = 6 if CONTROL else 7
prefix, passed = mock_passing_time()

feed = frames(clip(12, mux="-omit_video_pes_length 0"))
sinks = Sink(6100), Sink(6200)
rig = Chain(outputs=["rtp://127.0.0.1:6100"], prefixes=dict.fromkeys(("source", "relay", "edge"), prefix))
rig.add_edge("twin", ["rtp://127.0.0.1:6200"])
time.sleep(3)
play(feed[:150], udp())
firewall("udp dport 7002 drop", "udp sport 7002 drop")
for step in range(1, 5):
    time.sleep(2)
    passed[:] = struct.pack("q", hours * 900 * step)
    time.sleep(4)
    play(feed[:150], udp())
firewall()
time.sleep(6)
back = time.time()
play(feed, udp())


def stamps(sink):
    return {bytes(sink.data[at + 2:at + 4]): struct.unpack(">I", sink.data[at + 4:at + 8])[0] for at, t in zip(sink.offsets, sink.times) if t > back + 4}


cut, other = map(stamps, sinks)
differ = sum(other.get(number, value) != value for number, value in cut.items())
if VERBOSE:
    rig.show(30)
verdict(rig.alive() and len(cut) > 300 and not differ,
        f"the twin that came back sent {len(cut)} datagrams with {len(set(cut.values()))} different stamps, the other {len(other)} with "
        f"{len(set(other.values()))}; {differ} differ")
