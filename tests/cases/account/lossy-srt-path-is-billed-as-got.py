#!/usr/bin/env python3
"""An edge calls two SRT receivers. For 15 s the way to one loses 5% of its packets, which repair makes up for, and the way to the other 60%.
Right outcome: the first output's row has what its decoder got, and the second's no more.
With the argument `control`, nothing is lost."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks, playing
from tests.rig.loopback.desk import host, report, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.sandbox import firewall, spawn
from tests.rig.ts import frames

LOSS = {9000: 5, 9001: 60}
feed = frames(clip(28, mux="-omit_video_pes_length 0"))
for port in LOSS:
    spawn(["srt-live-transmit", "-q", f"srt://127.0.0.1:{port}?mode=listener", f"udp://127.0.0.1:{port - 3000}"])
host("source", "source", 'listen = "127.0.0.1:7000"\ninput = "udp://127.0.0.1:5000"\nstatus.listen = 7080')
host("edge", "rome", f'join = "127.0.0.1:7000"\noutputs = {[f"srt://127.0.0.1:{port}" for port in LOSS]}\nstatus.listen = 7082')
start("source", "rome")
time.sleep(5)
sinks, sent, zero = {port: Sink(port - 3000) for port in LOSS}, encode(feed, 5000), time.time()
playing(sinks[9000])
until(zero + 7)
if not CONTROL:
    firewall(*(f"udp dport {port} numgen random mod 100 < {loss} drop" for port, loss in LOSS.items()))
until(zero + 22)
firewall()
until(zero + 28 + 20)
rows = report("source")["rome"]["hosts"][0]["outputs"]
got = [len(sent) - lacks(sent, sink, zero - 1, zero + 30) for sink in sinks.values()]
billed = [next(row["frames_played"] for row in rows if str(port) in row["output"]) for port in LOSS]
given(CONTROL or got[1] < len(sent) - 20, "too little was lost")
# A frame that waits behind a lost one until it is due is not known to have arrived.
verdict(abs(billed[0] - got[0]) <= 5 and got[1] - 2 * (len(sent) - got[1]) - 5 <= billed[1] <= got[1] + 5,
        f"of {len(sent)} frames the decoders got {got}, and their rows have {billed} played")
