#!/usr/bin/env python3
"""Oslo's channel has cut from one match to the next. An applied plan then gives its decoder's RTP address to that match's feed, and a later one gives it
back to the channel. The decoder gets the same feed throughout.
Right outcome: it gets no frame twice and no RTP number that steps back. With the argument `control`, the plans change only the URL's `ttl`."""
import time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, datagrams, rtp_leaps
from tests.rig.loopback.desk import apply, await_start, deploy, start, until
from tests.rig.loopback.situations.channels import Feeds, match

URL = "rtp://127.0.0.1:6000?late=1s"


def plan(outputs):
    return feeds.plan(f"[edges.oslo]\nstatus.listen = 7083\n{outputs}\n" + match("first", "a", zero, zero + 5) + match("second", "b", zero + 10, zero + 100))


feeds = Feeds(45, "a", "b", kbps=3000)
zero = int(time.time()) + 10
on_channel = plan(f'channel.outputs = ["udp://127.0.0.1:6002", "{URL}"]')
on_feed = plan(f'channel.outputs = "udp://127.0.0.1:6002"\nfeeds.b.outputs = "{URL}"')
start(*deploy(on_channel))
await_start()
decoder, other = Sink(6000), Sink(6002)
feeds.play()
until(zero + 15)
apply(on_channel.replace(URL, URL + "&ttl=9") if CONTROL else on_feed)
until(zero + 20)
apply(on_channel)
until(zero + 26)
shown = feeds.shown(decoder)
given(feeds.between("b", zero + 23, zero + 24) & set(shown), "the decoder did not play to the end")
back = [step for step in rtp_leaps(decoder) if step <= 0]
stamps = [int.from_bytes(each[4:8], "big") for each in datagrams(decoder) if each]
seconds = [round(step / 90000) for a, b in zip(stamps, stamps[1:]) if (step := (b - a + 2**31) % 2**32 - 2**31) < 0]
twice = len(shown) - len(set(shown))
verdict(not back and not twice, f"RTP numbers step back by {back} and stamps by {seconds} s; {twice} frames came twice")
