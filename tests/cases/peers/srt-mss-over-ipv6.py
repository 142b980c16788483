#!/usr/bin/env python3
"""An SRT output goes by IPv6 through a tunnel that silently drops packets of over 1360 bytes, and its URL says so with `mss=1360`.
Every frame must arrive. With the argument `control`, the same path and URL are IPv4."""
import time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.many_feeds import keep_calling
from tests.rig.ts import frames

host = "127.0.0.1" if CONTROL else "[::1]"
firewall("udp dport 9000 meta length > 1360 drop")
feed, sink = frames(clip(6, mux="-omit_video_pes_length 0")), Sink(6002)
keep_calling(f"srt://{host}:9000?mode=listener", "udp://127.0.0.1:6002")
chain = Chain(outputs=[f"srt://{host}:9000?mss=1360"])
time.sleep(2)
sent = play(feed, udp())
time.sleep(2)
result = Result(sent, sink)
said = [line["message"] for line in chain.log("edge", "output_open", "output_trouble") if "srt" in line["message"]][-1:]
verdict(len(result.missing) <= chain.gaps(), f"the SRT decoder lacks {len(result.missing)} of {result.sent} frames; the edge last logs {said}")
