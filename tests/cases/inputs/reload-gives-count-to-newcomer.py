#!/usr/bin/python3 -B
"""An edge sends RTP with `pkt_size=752` to a decoder. In one reload the operator changes that output's `ttl` and adds a second decoder,
by name, on the same port number, above it in the list.
Right outcome: "when a reload changes an output's options, its receiver gets ... no RTP number that steps back".
With `control` the new decoder is listed below the old one."""
import json, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import sh, spawn
from tests.rig.namespaces import own_mounts
from tests.rig.threads import later
from tests.rig.ts import frames

own_mounts()
for name, text in (("hosts", "127.0.0.11 spare.test\n"), ("nsswitch.conf", "hosts: files\n")):
    open(name, "w").write(text)
    sh(f"mount --bind {name} /etc/{name}")
feed = frames(clip(14))
OLD, NEW = "rtp://127.0.0.1:6100?pkt_size=752&ttl=8", "rtp://spare.test:6100"
sink, rig = Sink(6100), Chain(outputs=[OLD])


def reload():
    both = [NEW, OLD.replace("ttl=8", "ttl=9")]
    text = open("edge.toml").read()
    open("edge.toml", "w").write(text.replace(f'"{OLD}"', json.dumps(both[::-1] if CONTROL else both)[1:-1]))
    spawn([BIN, "reload", "edge.toml"]).wait()


later(10, reload)
play(feed, udp())
time.sleep(2)
numbers = [int.from_bytes(sink.data[at + 2:at + 4], "big") for at in sink.offsets]
back = [(a - b + 1) % 65536 for a, b in zip(numbers, numbers[1:]) if (b - a - 1) % 65536 > 32768]
verdict(rig.alive() and len(numbers) > 500 and rig.log("edge", "reloaded") and not back,
        f"{len(numbers)} datagrams; steps back in the RTP sequence: {back}")
