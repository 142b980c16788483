#!/usr/bin/env python3
"""An edge's RIST output calls a decoder by a name that has an IPv4 and an IPv6 address; the decoder listens on IPv4 only. Its line is
cut for 6.3 s. An output is tried again every second, so at most 2 s more may be lost. With `control` the name has only the IPv4 address."""
import ctypes, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import firewall, sh, spawn
from tests.rig.threads import later
from tests.rig.ts import frames

assert ctypes.CDLL(None).unshare(0x20000) == 0  # Mounts of its own.
open("hosts", "w").write("127.0.0.1 decoder\n" + ("" if CONTROL else "::1 decoder\n"))
sh("mount --make-rprivate / && mount --bind hosts /etc/hosts")
feed, sink = frames(clip(24, mux="-omit_video_pes_length 0")), Sink(6100)
spawn(["ristreceiver", "-i", "rist://@127.0.0.1:9000", "-o", "udp://127.0.0.1:6100"])
rig = Chain(outputs=["rist://decoder:9000"])
time.sleep(1)
later(5, lambda: firewall("udp dport 9000 drop", "udp sport 9000 drop"))
later(11.3, firewall)
sent = play(feed, udp())
time.sleep(3)
lost = len(Result(sent, sink).missing) / 30
verdict(rig.alive() and lost < 8.3, f"a cut of 6.3 s cost the decoder {lost:.1f} s")
