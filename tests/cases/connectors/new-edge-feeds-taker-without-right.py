#!/usr/bin/env python3
"""Four edges each have a RIST output for a taker that has never had a right. Their lines lose 10% each way. They start twenty times with an empty state folder,
as a new host or a replaced container does. An edge that knows no rights yet takes its takers to have them all, so when the feed is there before the
decisions, the taker gets frames.
Right outcome: without a right a taker gets no byte. With the argument `control`, the edges keep their state folders."""
import shutil, time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import deploy, start, stop
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.sandbox import firewall, spawn

EDGES, STARTS = ["oslo", "rome", "lima", "pune"], 20


def check(control):
    feed, own, takers = looped(130, 60, 400), [Sink(6100 + n) for n in range(4)], [Sink(6000 + 2 * n) for n in range(4)]
    plan = ONE_RELAY
    for n, name in enumerate(EDGES):
        outputs = [f"udp://127.0.0.1:{6100 + n}", f"rist://127.0.0.1:{9000 + 2 * n}?site=tv{n}"]
        plan += f'{name} = {{ listen = "127.0.0.1:{7010 + n}", status.listen = {7090 + n}, feeds.final.outputs = {outputs} }}\n'
        spawn(["ristreceiver", "-i", f"rist://@127.0.0.1:{9000 + 2 * n}", "-o", f"udp://127.0.0.1:{6000 + 2 * n}"])
    start(*deploy(plan + f'[[rights]]\nfeeds = "final"\nto = {EDGES}\n'))
    encode(feed)
    playing(*own)
    time.sleep(3)
    firewall(*(f"udp {end} 7010-7013 numgen random mod 10 == 0 drop" for end in ("sport", "dport")))
    had, played = [len(sink.data) for sink in takers], 0
    for _ in range(STARTS):
        stop(*EDGES)
        for name in [] if control else EDGES:
            shutil.rmtree(f"hosts/{name}/node.state")
        before = [len(sink.data) for sink in own]
        start(*EDGES)
        time.sleep(3.5)
        played += sum(len(sink.data) > bytes_before for sink, bytes_before in zip(own, before))
    if played < 2 * STARTS:
        raise CannotJudge(f"the edges played after only {played} starts")
    leaked = [len(sink.data) - bytes_before for sink, bytes_before in zip(takers, had)]
    return not any(leaked), f"in {played} starts, the takers without a right got {leaked} bytes, with {[len(sink.order_of(feed)) for sink in takers]} pictures of the feed"


main(check)
