#!/usr/bin/env python3
"""Oslo's channel sends RTP to a gateway. An applied plan takes that output away, and sends each of two feeds to the same address from a port of its own.
Right outcome: each of the two streams has its own feed's packets, under numbers that run on.
With the argument `control`, the channel's output had another port."""
import socket
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.desk import apply, await_start, deploy, nodes, start, until
from tests.rig.loopback.situations.channels import Feeds
from tests.rig.threads import in_background

URL = "rtp://127.0.0.1:6000?late=1s&pace=1"
numbers = {6100: [], 6102: []}


def plan(outputs):
    return feeds.plan(f'[edges.oslo]\nstatus.listen = 7083\nchannel.feed = "a"\n{outputs}\n')


def receive():
    while True:
        datagram, (_, port) = gateway.recvfrom(2000)
        if datagram and port in numbers and time.time() > zero + 15:
            numbers[port].append(int.from_bytes(datagram[2:4], "big"))


feeds = Feeds(35, "a", "b")
start(*deploy(plan(f'channel.outputs = "{URL.replace("6000", "6010") if CONTROL else URL}"')))
await_start()
gateway = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
gateway.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
gateway.bind(("127.0.0.1", 6000))
zero = time.time()
in_background(receive)
feeds.play()
until(zero + 10)
apply(plan(f'feeds.a.outputs = "{URL}&localport=6100"\nfeeds.b.outputs = "{URL}&localport=6102"'))
until(zero + 30)
if (status := nodes["oslo"].poll()) is not None:
    verdict(False, f"the edge ended with status {status}")
given(all(numbers.values()), "a feed was not sent")
breaks = [sum((b - a) % 65536 > 100 or a == b for a, b in zip(its, its[1:])) for its in numbers.values()]
verdict(not any(breaks), f"in 15 s the two streams' RTP numbers broke {breaks} times")
