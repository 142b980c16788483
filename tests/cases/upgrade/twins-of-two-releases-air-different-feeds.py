#!/usr/bin/env python3
"""Oslo's plan, made under the last release, gives it a match's feed from the kick-off on. One twin has been upgraded, and the other not yet.
The old one cuts at the kick-off, and the new one 5 s later. Right outcome: twins give each RTP number the same datagram, or the status shows a trouble.
With the argument `control`, the right begins 6 s before the kick-off."""
import time

from tests.rig import case
from tests.rig.case import CONTROL, given, other_program, verdict
from tests.rig.loopback.decoders import Sink, datagrams
from tests.rig.loopback.desk import await_start, date, deploy, file, run_in_one_line, start, until
from tests.rig.loopback.situations.channels import TWINS, Feeds, match

NEW, case.BIN = case.BIN, other_program("LAST", "commit 4bfc606f")
feeds = Feeds(45, "a", "studio")
zero = int(time.time()) + 10
deploy(feeds.plan(TWINS.replace("channel.outputs", 'channel.feed = "studio", channel.outputs') + match("final", "a", zero, zero + 500) + f"""[[rights]]
feeds = "studio"
to = "oslo"
[[rights]]
feeds = "a"
to = "oslo"
from = {date(zero - (6 if CONTROL else 0))}
"""))
start("oslo-2")
case.BIN = NEW
start("source", "north", "south", "oslo-1")
await_start()
decoders = Sink(6000), Sink(6002)
feeds.play()
until(zero + 20)
new, old = ({each[2:4]: each[12:] for each in datagrams(decoder)} for decoder in decoders)
given(new and old, "the twins did not play")
clashes = sum(old.get(number, payload) != payload for number, payload in new.items())
status = run_in_one_line("status", file("source"))[1]
verdict(not clashes or "twin" in status, f"{clashes} of {len(new)} numbers bore different datagrams; the new twin played {feeds.told(feeds.shown(decoders[0]), zero)}, "
        f"and the old {feeds.told(feeds.shown(decoders[1]), zero)}; status says {status[:200]!r}")
