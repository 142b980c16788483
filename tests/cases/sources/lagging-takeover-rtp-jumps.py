#!/usr/bin/env python3
"""Two sources have one encoder, the standby's input 7 s behind. The leader is cut off for 3.5 s. Neither loses input or restarts, and
no picture is lost.

Right outcome: the RTP output's sequence runs on by one. Control: the lag is 2 s."""
import struct, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import firewall
from tests.rig.threads import later
from tests.rig.ts import frames

LAG = 2 if CONTROL else 7
feed, output = frames(clip(22, mux="-omit_video_pes_length 0")), Sink(6004)
rig = Chain(input="rtp://127.0.0.1:5000", outputs=["rtp://127.0.0.1:6004"])
rig.add_standby()
time.sleep(2)
later(LAG, lambda: play(feed, rtp(udp(5002))))
later(12, lambda: firewall("udp dport 7000 drop", "udp sport 7000 drop"))
later(15.5, firewall)
play(feed, rtp(udp()))
time.sleep(LAG + 2)
numbers = [struct.unpack(">H", output.data[at + 2:at + 4])[0] for at in output.offsets]
jumps = [(b - a) % 65536 for a, b in zip(numbers, numbers[1:]) if (b - a) % 65536 != 1]
verdict(len(numbers) > 1000 and (not jumps or rig.excused()), f"jumps of the sequence in {len(numbers)} datagrams: {jumps}; frames logged as gaps: {rig.gaps()}")
