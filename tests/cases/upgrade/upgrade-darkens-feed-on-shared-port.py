#!/usr/bin/env python3
"""0.4.0 has applied a plan that gives a second feed the port of one that is on air, which plays on. The source is then upgraded.
Right outcome: the feed still plays, and the upgrade works once the plan is mended. With the argument `control`, the second feed has its own port."""
from tests.rig import case
from tests.rig.case import CONTROL, other_program, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import apply, deploy, file, start
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import ONE_SITE
from tests.rig.loopback.successors import must_upgrade, upgrade


def plan(port: int) -> str:
    return ONE_SITE + f'[feeds.next]\nsources = ["source"]\ninput = "rtp://127.0.0.1:{port}"\n'


new, case.BIN = case.BIN, other_program("LAST", "0.4.0")
sink = Sink(6000)
start(*deploy(plan(5001)))
encode_clip(40, 5000)
playing(sink)
apply(plan(5001 if CONTROL else 5000))
case.BIN = new
code, said = upgrade(file("source"))
_, (got,) = gets(3, sink), gets(1, sink)
if got and code:
    apply(plan(5001))
    must_upgrade(file("source"))
verdict(got and (code == 0 if CONTROL else "port 5000" in said), f"the upgrade said {said!r}, and then the decoder got {got} bytes in 1 s")
