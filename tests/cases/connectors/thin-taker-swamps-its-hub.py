#!/usr/bin/env python3
"""A hub serves two takers at 2 Mbps over an uplink of 14 Mbps, three times what they need. tv2's own line sags to half of the feed's rate, and its
receiver asks for what it lacks. Nothing limits SRT's repairs, so the hub sends tv2 many times the feed and fills the uplink's queue.
rai, whose line is perfect and whose latency is the default, then loses frames.
Right outcome: rai gets every frame. With `control` tv2's line stays whole."""
import time

from tests.rig.case import CONTROL, await_given, given, verdict
from tests.rig.loopback import desk
from tests.rig.loopback.decoders import got, playing, sink_at
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.named_pictures import Stream
from tests.rig.loopback.other_hosts import HERE, cable, new_host
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.situations.hubs import HUBS, has_logged, url_on_page

stream = Stream(1, size=4500)
feed = [(number / 50, stream.next_frame()) for number in range(1600)]
takers = new_host()
cable((HERE, "uplink", ["192.0.2.1/24"]), (takers, "line", ["192.0.2.2/24"]))
HERE.run("tc qdisc add dev uplink root tbf rate 14mbit burst 20k latency 100ms")
desk.start(*desk.deploy(HUBS + """[feeds]
world = { sources = "source", input = "udp://127.0.0.1:5000" }
[takers]
tv2 = { via = "hub-1", latency = "1 s" }
rai = { via = "hub-1" }
"""))
await_given("the hub listens", lambda: has_logged("hub-1", "listening on"))
tv2, rai = (sink_at("192.0.2.1", 6000 + n) for n in range(2))
for n, name in enumerate(("tv2", "rai")):
    url = url_on_page(name, "hub-1").replace("127.0.0.1", "192.0.2.1") + f"&port={9100 + n}"
    spawn([*takers.prefix.split(), "srt-live-transmit", "-q", url, f"udp://192.0.2.1:{6000 + n}"])
sent = encode(feed, 5000)
playing(tv2, rai)
time.sleep(3)
begins = time.time()
if not CONTROL:
    takers.run("nft 'add table inet t; add chain inet t i { type filter hook input priority 0; };"
               " add rule inet t i udp dport 9100 limit rate over 150 kbytes/second burst 20 kbytes drop'")
time.sleep(15)
had, owed = got(sent, rai.data, begins, begins + 12)
given(owed > 500, "the encoder had ended")
verdict(had == owed, f"rai got {had} of {owed} frames whole, and tv2 {got(sent, tv2.data, begins, begins + 12)[0]}")
