#!/usr/bin/env python3
"""Three edges send a constant-rate feed by RTP with `pace=1&fill=1&late=1s`: a site's two hosts, and a site with one. One twin and the lone host stall three
times for 0.3 s. On waking, each output counts filler for the time that has passed, and then gets the late frames after all. No frame is lost, so there is no
gap to fill. Yet the lone host goes on with other numbers than every other edge, and the twin's numbers leap by tens of thousands after each stall.
Right outcome: any two edges with the same `pace` and `fill` send the same RTP datagrams. The leaps are only reported.
With the argument `control`, no host stalls."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.clips import constant_rate
from tests.rig.loopback.decoders import Sink, datagrams
from tests.rig.loopback.desk import await_start, deploy, nodes, start
from tests.rig.loopback.encoders import play_evenly, udp
from tests.rig.loopback.plans import ONE_RELAY
from tests.rig.loopback.sandbox import stall


HOSTS = {"oslo-1": 'site = "oslo", ', "oslo-2": 'site = "oslo", ', "rome": ""}


def check(control):
    feed, sinks = constant_rate(16), {name: Sink(6000 + 10 * n) for n, name in enumerate(HOSTS)}
    options = "pace=1&fill=1&late=1s"
    start(*deploy(ONE_RELAY + "".join(
        f'{name} = {{ {site}status.listen = {7082 + n}, feeds.final.outputs = "rtp://127.0.0.1:{6000 + 10 * n}?{options}" }}\n' for n, (name, site) in enumerate(HOSTS.items()))))
    await_start()
    time.sleep(2.5)
    _, encoder = play_evenly(feed, udp())
    time.sleep(3)
    for _ in range(0 if control else 3):
        for name in "oslo-1", "rome":
            time.sleep(0.8)
            stall(nodes[name], 0.3)
    encoder.join()
    came = {name: datagrams(sink) for name, sink in sinks.items()}
    if min(map(len, came.values())) < 2000:
        raise CannotJudge(f"the edges sent {[len(its) for its in came.values()]} datagrams")
    steady = {datagram[2:4]: datagram[12:] for datagram in came["oslo-2"]}
    last = came["rome"][-520:-20]
    differ = sum(steady.get(datagram[2:4]) != datagram[12:] for datagram in last)
    numbers = [int.from_bytes(datagram[2:4], "big") for datagram in came["oslo-1"]]
    leaps = [step for one, other in zip(numbers, numbers[1:]) if (step := (other - one) % 65536) > 1000]
    return differ < 50, (
        f"at the end, {differ} of the lone host's last {len(last)} datagrams have other bytes than a steady edge's of the same number; "
        f"the stalled twin's numbers leap by {leaps}")


main(check)
