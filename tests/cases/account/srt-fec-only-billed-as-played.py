#!/usr/bin/env python3
"""An SRT receiver repairs by FEC alone (`arq:never`), which only its own URL says. For 8 s the way to it loses 30% of its packets.
It asks for nothing, and confirms all. Right outcome: the output's row has no more frames played than the decoder got.
With the argument `control`, the receiver also asks for repairs, and the way loses 60%."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks, playing
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.many_feeds import keep_calling
from tests.rig.ts import frames

feed, sink = frames(clip(16, mux="-omit_video_pes_length 0")), Sink(6000)
keep_calling(f"srt://127.0.0.1:9000?packetfilter=fec,cols:10,rows:1,arq:{'always' if CONTROL else 'never'}", "udp://127.0.0.1:6000")
desk.host("source", "source", 'listen = "127.0.0.1:7000"\ninput = "udp://127.0.0.1:5000"\nstatus.listen = 7080')
desk.host("edge", "rome", 'join = "127.0.0.1:7000"\noutputs = "srt://127.0.0.1:9000?mode=listener"\nstatus.listen = 7082')
desk.start("source", "rome")
time.sleep(5)
sent, zero = encode(feed, 5000), time.time()
playing(sink)
desk.until(zero + 4)
firewall(f"udp sport 9000 numgen random mod 100 < {60 if CONTROL else 30} drop")
desk.until(zero + 12)
firewall()
desk.until(zero + 16 + 20)
row = desk.report("source")["rome"]["hosts"][0]["outputs"][0]
got, warned = len(sent) - lacks(sent, sink, zero - 1, zero + 30), desk.log("rome", "output_trouble")
given(got < len(sent) - 20, "too little was lost")
verdict(row["frames_played"] <= got + 5,
        f"of {len(sent)} frames the decoder got {got}; the row has {row['frames_played']} played and {row['frames_missed']} missed; the edge warned {len(warned)} times")
