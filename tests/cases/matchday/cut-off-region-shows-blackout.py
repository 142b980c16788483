#!/usr/bin/env python3
"""A region's relay and its three edges lose the rest of the world for 10 s, but still hear each other. Meanwhile the operator switches the region's channels
to another feed, and the other two keepers confirm it. The edges' own lines lose 10%. The feed and the log race each other back, so this happens seven times.
Right outcome: once the region is back, no site gives out a frame of the old feed from after the cut.
With the argument `control`, the edges lose their relay too."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import await_start, date, deploy, order, start, until
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.channels import SERVERS, Feeds

SITES, ROUNDS = ("oslo", "bergen", "tromso"), 7
LOSS = [f"udp {end} 7010-7012 numgen random mod 10 == 0 drop" for end in ("sport", "dport")]
SIDES = ("7010-7012", "7000-7002") if CONTROL else ("7001, 7010-7012", "7000, 7002")
CUT = [f"udp sport {{ {one} }} udp dport {{ {other} }} drop" for one, other in (SIDES, SIDES[::-1])]

feeds = Feeds(125, "a", "studio")
zero = int(time.time()) + 14
edges = "".join(
    f'{name} = {{ region = "nordic", listen = "127.0.0.1:{7010 + n}", status.listen = {7083 + n}, channel = {{ feed = "a", outputs = "udp://127.0.0.1:{6000 + n}?late=1s" }} }}\n'
    for n, name in enumerate(SITES)
)
start(*deploy(feeds.plan("[edges]\n" + edges, SERVERS.replace("north = {", 'north = { region = "nordic",'))))
await_start()
decoders = [Sink(6000 + n) for n in range(3)]
feeds.play()
rounds = [(zero + 14 * n, *(("a", "studio") if n % 2 == 0 else ("studio", "a"))) for n in range(ROUNDS)]
for n, (begins, old, new) in enumerate(rounds):
    until(begins)
    firewall(*CUT, *LOSS)
    order("switch", new, *SITES, "--at", date(begins + 7))
    until(begins + 9.6 + n / 7)
    firewall(*LOSS)
until(zero + 14 * ROUNDS + 2)
shown = [set(feeds.shown(decoder)) for decoder in decoders]
given(all(its & feeds.between(new, begins + 8, begins + 14) for its in shown for begins, _, new in rounds), "the sites did not come back each time")
wrong = [[len(its & feeds.between(old, begins + 8.25, begins + 14)) for its in shown] for begins, old, _ in rounds]
verdict(not any(map(any, wrong)), f"frames of the old feed that the three sites gave out after each switch: {wrong}")
