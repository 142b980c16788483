#!/usr/bin/env python3
"""A balancer asks an edge's /health hundreds of times a second while the edge is upgraded. Its source is 200 ms away and the latency is 3 s,
so the new program waits for its first beacon, and the old one plays out for seconds.
Right outcome: every answer is 200.
With the argument `control`, there is no upgrade."""
import collections, http.client, threading, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.desk import host, start
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.slow_path import FarPath
from tests.rig.loopback.successors import must_upgrade

feed, path = looped(40, 50, 600), FarPath(7001, 7000, 0.1)
host("source", "source", f'listen = "127.0.0.1:7000"\npublic_address = "{path.address}"\ninput = "udp://127.0.0.1:5000"\nlatency = "3s"\nstatus.listen = 7080')
host("edge", "rome", f'join = "{path.address}"\noutputs = "udp://127.0.0.1:6000"\nstatus.listen = 7082')
start("source", "rome")
time.sleep(5)
sink = Sink(6000)
encode(feed)
playing(sink)
time.sleep(2)
answers, done = collections.Counter(), threading.Event()


def poll():
    while not done.wait(0.002):
        caller = http.client.HTTPConnection("127.0.0.1", 7082, timeout=3)
        try:
            caller.request("GET", "/health")
            answer = caller.getresponse()
            answers[answer.status, answer.read().decode().strip()] += 1
        except ConnectionError:
            # The old program has ended with this call in hand.
            pass
        caller.close()


balancer = threading.Thread(target=poll, daemon=True)
balancer.start()
for _ in range(2):
    if not CONTROL:
        must_upgrade("rome.toml")
    time.sleep(5)
done.set()
balancer.join()
verdict({status for status, _ in answers} == {200}, f"/health answered {dict(answers)}")
