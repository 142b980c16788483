#!/usr/bin/env python3
"""An edge sends a feed to three takers by RIST, with `site=`. Three times its line to the relay is cut for 9 s, and meanwhile one taker's right is withdrawn.
When the line is back, the edge plays at once by the rights that it had, and hears of the withdrawal only afterwards. So the taker gets frames that were
captured over 6 s after the command said `Done`. A channel waits for the latest decisions in this situation; a taker's output does not.
Right outcome: without a right a taker gets no byte. With the argument `control`, the line is not cut."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, gets, got, playing
from tests.rig.loopback.desk import deploy, file, must, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.sandbox import firewall, spawn
from tests.rig.ts import frames

TAKERS = ["tv2", "rai", "zdf"]


def check(control):
    feed, own = frames(clip(60, mux="-omit_video_pes_length 0", rate=60)), Sink(6100)
    sinks = {name: Sink(6000 + 2 * n) for n, name in enumerate(TAKERS)}
    outputs = ["udp://127.0.0.1:6100", *(f"rist://127.0.0.1:{9000 + 2 * n}?site={name}" for n, name in enumerate(TAKERS))]
    start(*deploy(ONE_RELAY + f'[edges.hub]\nlisten = "127.0.0.1:7002"\nstatus.listen = 7082\nfeeds.final.outputs = {outputs}\n[[rights]]\nfeeds = "final"\nto = {["hub", *TAKERS]}\n'))
    for n in range(len(TAKERS)):
        spawn(["ristreceiver", "-i", f"rist://@127.0.0.1:{9000 + 2 * n}", "-o", f"udp://127.0.0.1:{6000 + 2 * n}"])
    sent, done = encode(feed), {}
    playing(*sinks.values())
    for name in TAKERS:
        time.sleep(1)
        if not control:
            firewall("udp sport 7000-7001 udp dport 7000-7001 accept", "udp sport 7000-7001 udp dport 7002 drop", "udp sport 7002 drop")
        must("withdraw", "desk/cup.admitting-key", file("source"), "final", name)
        done[name] = time.time()
        until(done[name] + 9)
        firewall()
        time.sleep(3)
        if not all(gets(1, own)):
            raise CannotJudge("the edge did not play again")
    leaked = {name: got(sent, sinks[name].data, done[name] + 6, time.time())[0] for name in TAKERS}
    return not any(leaked.values()), f"frames that each taker got, of those captured over 6 s after its withdrawal was confirmed: {leaked}"


main(check)
