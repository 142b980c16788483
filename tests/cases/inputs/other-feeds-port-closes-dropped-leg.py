#!/usr/bin/env python3
"""A source has two feeds, whose inputs are the same port of two addresses. A plan moves one feed to a faster leg of its encoder, on another
port. The other feed is unchanged, and can never get what the dropped leg brings. That leg is closed at once all the same.

Right outcome: the dropped leg is read until the new one is merged, and the site loses no picture.
In `control` the other feed has another port."""
import time

from tests.rig.case import await_given, main
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.desk import apply, await_start, deploy, start
from tests.rig.loopback.named_pictures import Encoder, Leg, Stream, shown_at
from tests.rig.loopback.plans import TWO_RELAYS

PLAN = TWO_RELAYS.replace("udp://127.0.0.1:5000", "%s") + """oslo = { feeds.final.outputs = "rtp://127.0.0.1:6000?late=300ms", status.listen = 7083 }
[feeds.studio]
sources = ["source"]
input = "rtp://127.0.0.2:%d"
"""


def check(control):
    slow, fast, others_port = Leg(5000, delay=0.1), Leg(5010), 5020 if control else 5000
    Encoder(Stream(1), slow, fast)
    decoder = Sink(6000)
    start(*deploy(PLAN % (slow.url, others_port)))
    await_start()
    await_given("oslo played", lambda: decoder.data)
    time.sleep(3)
    apply(PLAN % (slow.url, others_port))
    time.sleep(4)
    moved_at = time.time()
    apply(PLAN % (fast.url, others_port))
    time.sleep(14)
    numbers = [picture.number for picture in shown_at(decoder) if picture.at > moved_at]
    lost = numbers[-1] - numbers[0] + 1 - len(numbers)
    return not lost and len(numbers) > 600, f"the site lost {lost} pictures, and played {len(numbers)}"


main(check)
