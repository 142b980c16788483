#!/usr/bin/env python3
"""A group has the right to a match that is about to end. The operator extends it beside the source, applies the unchanged plan, and later ends it by the relay's address.
Right outcome: the source warns beforehand, the taker plays on into extra time, and goes dark at `end`. With the argument `control`, the match has hours to run."""
import json, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import date, deploy, file, must, run, start, until
from tests.rig.loopback.encoders import encode_clip

ends = int(time.time()) + 25
hosts = deploy(f"""name = "cup"
[feeds.world]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = {{ address = "127.0.0.1:7000", status.listen = 7080 }}
[relays]
relay = {{ address = "127.0.0.1:7001", status.listen = 7081 }}
[edges]
oslo = {{ status.listen = 7082, feeds.world.outputs = "udp://127.0.0.1:6000" }}
[groups]
nordic = ["oslo"]
[matches]
decider = {{ feeds = ["world"], from = {date(ends - 7200)}, until = {date(ends + 7200 * CONTROL)} }}
[[rights]]
matches = ["decider"]
to = ["nordic"]
""")


def is_warned():
    return "decider" in json.dumps(json.loads(run("status", file("source"), "--json")[1])["alarms"])


oslo = Sink(6000)
encode_clip(60, 5000)
start(*hosts)
playing(oslo)
time.sleep(3)
warned = is_warned()
must("extend", file("source"), "decider", "30m")
must("apply", "desk/cup.toml")
until(ends + 4)
extra, warned_still = gets(2, oslo)[0], is_warned()
must("end", "127.0.0.1:7001", "decider", "--key", "desk/cup.admitting-key")
time.sleep(4)
after, = gets(2, oslo)
verdict((warned or CONTROL) and not warned_still and extra > 0 and not after,
        f"warned before `extend`: {warned}, and after: {warned_still}; in 2 s oslo got {extra} bytes of extra time, and {after} after `end`")
