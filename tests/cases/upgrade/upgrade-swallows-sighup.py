#!/usr/bin/env python3
"""While an edge is upgraded, an output is taken out of its file and the node is sent SIGHUP. That goes to the process that a supervisor knows,
which runs on for 3 s and has not yet named its successor. It throws the signal away without a word, and the new process has already read the file.
So the decoder that was taken out keeps getting the feed.
Right outcome: the change is taken up, or the log says that the reload failed.
With the argument `control`, the signal is sent after the upgrade, to the process that the log names."""
import os
import signal
import time
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.successors import processes, upgrade
from tests.rig.threads import in_background

removed, added = Sink(6010), Sink(6020)
chain = Chain(outputs=["udp://127.0.0.1:6010"])
encode_clip(25, 5000)
playing(removed)
time.sleep(2)
upgrading = in_background(upgrade, "edge.toml")
while len(processes("edge")) < 2 and upgrading.is_alive():
    time.sleep(0.01)
upgrading.join(None if CONTROL else 1.5)
named = chain.log("edge", "upgraded")
if bool(named) != CONTROL:
    verdict(False, f"could not judge: by the time of the signal the log had {named}")
Path("edge.toml").write_text(Path("edge.toml").read_text().replace(":6010", ":6020"))
os.kill(named[0]["pid"] if named else chain.nodes["edge"].pid, signal.SIGHUP)
upgrading.join()
time.sleep(5)
old, new = gets(2, removed, added)
said = [line["event"] for line in chain.log("edge", "reloaded", "reload_failed")]
verdict((new and not old) or "reload_failed" in said, f"the output that was taken out got {old} bytes in 2 s, and the new one {new}; the log has {said}")
