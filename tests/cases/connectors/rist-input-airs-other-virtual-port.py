#!/usr/bin/env python3
"""ristsender carries two matches in one tunnel, on the virtual ports 2000 and 2002. The source's input names `virt-dst-port=2000`, which is accepted and
selects nothing. The first match's encoder drops out for half a second, and from then on every site plays the other match.
Right outcome: no picture of the other match airs, or the option is refused on an input. With `control` the encoder does not drop out."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.small_set import Set

URL = "rist://@127.0.0.1:5000?buffer=200&virt-dst-port=2000"
desk.host("source", "trial", f'{desk.server_keys(7009)}\ninput = "{URL}"')
code, said = desk.run("check", "trial.toml")
if code and "virt-dst-port" in said:
    verdict(True, "the option is refused")
nodes = Set({"a": [URL]})
spawn("ristsender -i udp://127.0.0.1:4000?stream-id=2000,udp://127.0.0.1:4002?stream-id=2002 -o rist://127.0.0.1:5000?buffer=200".split())
time.sleep(1)
Encoder(Stream(1), leg := Leg(4000, "udp"))
time.sleep(1)
Encoder(Stream(2, first_stamp=9_000_000), Leg(4002, "udp"))
nodes.await_playing()
leg.is_cut = not CONTROL
time.sleep(0.5)
leg.is_cut = False
time.sleep(8)
streams = [picture.stream for picture in nodes.shown()]
given(streams[0] == 1, "the site did not begin with the first match")
verdict(2 not in streams, f"the site played {streams.count(2)} pictures of the other match, and ended on match {streams[-1]}")
