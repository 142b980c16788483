#!/usr/bin/env python3
"""Two sources and no relay carry two feeds, and each has its own encoder for `semi`, which no site has taken yet. The set is split, with a source
and a site on each side. The first match of `semi` then begins.

Right outcome: the first source's side plays it, and the other side stalls until the heal. In `control` there is no split."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.decoders import Sink, playing
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream, shown_at
from tests.rig.loopback.sandbox import firewall
from tests.rig.loopback.situations.channels import match
from tests.rig.threads import comes_about

PLAN = """name = "cup"
[feeds]
final = { sources = ["venue", "studio"] }
semi = { sources = ["venue", "studio"], encoder_delay = "0 ms" }
[sources]
venue = { address = "127.0.0.1:7000", feeds.final.input = "udp://127.0.0.1:5000", feeds.semi.input = "udp://127.0.0.1:5002", status.listen = 7080 }
studio = { address = "127.0.0.1:7003", feeds.final.input = "udp://127.0.0.1:5001", feeds.semi.input = "udp://127.0.0.1:5003", status.listen = 7083 }
[edges.oslo]
listen = "127.0.0.1:7002"
status.listen = 7082
feeds = { final.outputs = "rtp://127.0.0.1:6004?late=300ms", semi.outputs = "rtp://127.0.0.1:6000?late=300ms" }
[edges.rome]
listen = "127.0.0.1:7005"
status.listen = 7085
feeds = { final.outputs = "rtp://127.0.0.1:6006?late=300ms", semi.outputs = "rtp://127.0.0.1:6002?late=300ms" }
[[rights]]
feeds = ["final"]
to = ["oslo", "rome"]
"""
NEAR, FAR = "{7000, 7002}", "{7003, 7005}"

Encoder(Stream(1), Leg(5000, "udp"), Leg(5001, "udp"))
Encoder(Stream(2), Leg(5002, "udp"))
Encoder(Stream(3, first_stamp=9999999), Leg(5003, "udp"))
oslo, rome = Sink(6000), Sink(6002)
desk.start(*desk.deploy(PLAN))
desk.await_start()
playing(Sink(6004), Sink(6006))
kick_off = int(time.time()) + 14
desk.apply(PLAN + match("first", "semi", kick_off, kick_off + 300) + '[[rights]]\nmatches = ["first"]\nto = ["oslo", "rome"]\n')
# A right to a match begins some seconds before it.
desk.until(kick_off - 9)
given(time.time() < kick_off - 7, "the plan took too long")
if not CONTROL:
    firewall(f"udp sport {NEAR} udp dport {FAR} drop", f"udp sport {FAR} udp dport {NEAR} drop")
desk.until(kick_off + 3)
in_split = [{picture.stream for picture in shown_at(site)} for site in (oslo, rome)]
firewall()
rome_joins = comes_about(lambda: any(picture.stream == 2 for picture in shown_at(rome)), 6, 0.2)
verdict(in_split == [{2}, {2} if CONTROL else set()] and rome_joins,
        f"in the split, oslo and rome aired the encoders {in_split}; rome then {'did' if rome_joins else 'did not'} join oslo")
