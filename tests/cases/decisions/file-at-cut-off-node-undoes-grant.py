#!/usr/bin/env python3
"""A rights file that withdraws the feed from rome is handed to a relay that has just been cut off, and the command fails. The operator thinks again, and grants
rome the feed beside the source: Done. Then the relay returns. Right outcome: rome plays on, and a later file can still withdraw the feed beside that relay.
With the argument `force`, the file is forced. With `control`, it is not handed to the cut-off relay."""
import sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import file, host, must, run, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.sandbox import firewall

KEY = "cup.admitting-key"
host("source", "source", 'listen = "127.0.0.1:7000"\ninput = "udp://127.0.0.1:5000"\nstatus.listen = 7080')
for name, port in ("north", 7001), ("south", 7002):
    host("relay", name, f'listen = "127.0.0.1:{port}"\njoin = ["127.0.0.1:7000"]\nstatus.listen = {port + 80}')
host("edge", "rome", 'join = ["127.0.0.1:7001"]\noutputs = ["udp://127.0.0.1:6000"]\nstatus.listen = 7090')
sink = Sink(6000)
encode_clip(70, 5000)
start("source", "north", "south", "rome")
playing(sink)
must("grant", KEY, "cup.rights", "cup", "rome")
must("withdraw", KEY, "cup.rights", "*", "*")
must("rights", file("south"), "cup.rights")
must("withdraw", KEY, "cup.rights", "cup", "rome")
firewall("udp sport 7002 drop", "udp dport 7002 drop")
if not CONTROL and run("rights", file("south"), "cup.rights", *["--force"] * ("force" in sys.argv))[0] == 0:
    verdict(False, "the cut-off relay said Done")
must("grant", KEY, file("source"), "cup", "rome")
firewall()
time.sleep(12)
kept, = gets(2, sink)
if kept:
    must("grant", KEY, "cup.rights", "cup", "oslo")
    must("rights", file("south"), "cup.rights", "--force")
    time.sleep(2)
verdict(kept > 0 and gets(2, sink) == [0], f"the grant said Done; 12 s after the relay's return, in 2 s, rome got {kept} bytes")
