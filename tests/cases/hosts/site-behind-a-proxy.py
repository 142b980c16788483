#!/usr/bin/env python3
"""A shop's firewall passes nothing but an HTTP proxy that wants a password. Its edge and a relay are upgraded, and the other relay dies.
Then UDP passes one way, then both ways, and then is stopped again.
Right outcome: it plays in step over TCP through all that, goes back to UDP only once that passes both ways, and returns to TCP. The status
says which it uses. With the argument `control`, UDP always passes and TCP is never used. It needs Debian's tinyproxy-bin."""
import json
import time

from tests.rig.case import CONTROL, await_given, verdict
from tests.rig.loopback.clips import looped
from tests.rig.loopback.decoders import Result, lacks
from tests.rig.loopback.desk import file, kill, log
from tests.rig.loopback.situations.walled_site import WalledSite
from tests.rig.loopback.successors import must_upgrade

site = WalledSite(round_trip_ms=30, loss=0, has_proxy=True)


def stop_udp(*hooks):
    site.stop_udp(*[] if CONTROL else hooks)


def is_on_tcp():
    shop = next(node for node in json.loads(site.fetch("127.0.0.1:7080/status.json"))["nodes"] if node["name"] == "shop")
    return "tcp" in [line["name"] for line in shop["lines"]]


def step(name, action, seconds):
    began = time.time()
    action()
    time.sleep(seconds)
    steps[name] = (began - 1, time.time() - 1.5, is_on_tcp())


stop_udp("input", "output")
sent = site.start(looped(90, 25, 2000))
await_given("both sites played", lambda: log("shop", "playing") and log("oslo", "playing"))
time.sleep(4)
steps = {}
step("edge upgraded", lambda: must_upgrade(file("shop")), 4)
step("relay upgraded", lambda: must_upgrade(file("north")), 5)
step("relay dead", lambda: kill("south"), 4)
step("one way", lambda: stop_udp("input"), 8)
step("both ways", stop_udp, 9)
step("stopped", lambda: stop_udp("input", "output"), 7)
step("after", lambda: None, 4)
kill("source")
time.sleep(2)
seen = {name: (lacks(sent, site.shop, began, ended), on_tcp) for name, (began, ended, on_tcp) in steps.items()}
shop, oslo = Result(list(sent), site.shop), Result(list(sent), site.oslo)
apart = sorted(abs(shop.delays[frame] - oslo.delays[frame]) for frame in shop.delays.keys() & oslo.delays.keys())
is_right = all(on_tcp == (name != "both ways" and not CONTROL) and missed <= (100 if name == "stopped" else 0)
               for name, (missed, on_tcp) in seen.items())
verdict(is_right and apart[-1] < 16.7 and shop.foreign == 0,
        f"frames missed, and whether it was on TCP: {seen}; at most {apart[-1]:.1f} ms from the other site; {shop.foreign} foreign bytes")
