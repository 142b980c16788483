#!/usr/bin/env python3
"""The edge's own record files are put into the source's as-run folder, and the report rightly fails with `edited`. Then the source's key is
renewed, as the manual says, which a plan also does unasked. Right outcome: the report still says `edited`.
With the argument `control`, the source is restarted with the same key."""
import csv, io, subprocess, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.ts import frames


def report():
    done = subprocess.run([BIN, "report", "source.toml"], capture_output=True, text=True)
    row = next(csv.DictReader(io.StringIO(done.stdout)))
    return row["record"], done.returncode


rig = Chain()
play(frames(clip(8)), udp())
time.sleep(5)
rig.nodes["edge"].terminate()
rig.nodes["edge"].wait()
honest = report()
sh("cp edge.state/as-run/* source.state/as-run/")
added = report()
if CONTROL:
    rig.restart("source")
else:
    sh(f"'{BIN}' keys admit feed.admitting-key source source --replace 2>&1; '{BIN}' reload source.toml 2>&1")
time.sleep(5)
after = report()
verdict(added[0] == after[0] == "edited", f"record and exit: at first {honest}; with the other node's file {added}; afterwards {after}")
