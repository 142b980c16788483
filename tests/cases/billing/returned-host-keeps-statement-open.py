#!/usr/bin/env python3
"""Oslo's edge is stopped in its only match, and started again just after full time. It is in touch with the source and has nothing more to hand in.
Its statement is never `final`: with no right it makes no entry, and only an entry counts as being heard.
Right outcome: the statement is final once "the host is heard again" (statements.md).
With `control` the edge is started again before full time."""
import time

from tests.cases.hubs.hubs_kit import row_of, statement, thin_feed, told
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk, plans
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.encoders import encode

feed = thin_feed(100)
zero = int(time.time()) + 14
desk.start(*desk.deploy(plans.ONE_SITE + f"""[matches]
semi = {{ feeds = "final", from = {desk.date(zero)}, until = {desk.date(zero + 16)} }}
[[rights]]
matches = "semi"
to = "oslo"
"""))
oslo = Sink(6000)
encode(feed, 5000)
desk.until(zero + 6)
desk.stop("oslo")
desk.until(zero + (9 if CONTROL else 20))
desk.start("oslo")
desk.until(zero + 16 + 60)
given(oslo.data and desk.nodes["oslo"].poll() is None, "Oslo did not play, or does not run")
whole = statement("oslo")
verdict(whole["final"], f"60 s after the match `final` is {whole['final']}, with the remarks {whole['matches'][0]['remarks']}; {told(row_of(whole, 'final'))}")
