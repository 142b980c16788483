#!/usr/bin/env python3
"""A match's feed is scrambled, and flags no keyframes. Its encoder starts 8 s before the kick-off. Oslo takes it on its channel, and Rome on the feed's own output.
Right outcome: Oslo has the match within a few seconds of the kick-off, or else the report counts what it lacks as missed.
With the argument `control`, the stream flags its keyframes."""
import os, time

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, lacks
from tests.rig.loopback.desk import await_start, deploy, report, start, until
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.situations.channels import Feeds, match
from tests.rig.ts import PACKET, VIDEO_PID, packets, payload, pid


def scrambled(packet):
    if pid(packet) != VIDEO_PID or not (size := len(payload(packet))):
        return packet
    head = bytearray(packet[: PACKET - size])
    head[3] |= 0x80
    if len(head) > 5 and not CONTROL:
        head[5] &= ~0x40
    return bytes(head) + os.urandom(size)


feeds = Feeds(60, "a")
feed = [(at, b"".join(map(scrambled, packets(frame)))) for at, frame in feeds.clips["a"]]
zero = int(time.time()) + 14
start(*deploy(feeds.plan(f"""[edges]
oslo = {{ status.listen = 7083, channel.outputs = "udp://127.0.0.1:6000?late=1s" }}
rome = {{ status.listen = 7084, feeds.a.outputs = "udp://127.0.0.1:6001?late=1s" }}
{match("final", "a", zero, zero + 30)}""")))
await_start()
oslo, rome = Sink(6000), Sink(6001)
until(zero - 8)
sent = encode(feed)
until(zero + 52)
given(lacks(sent, rome, zero, zero + 29) < 10, "Rome did not play")
dark, row = lacks(sent, oslo, zero, zero + 29) / 30, report("source", "--match", "final")["oslo"]
verdict(dark - row["missed_seconds"] < 4, f"the channel was dark for {dark:.1f} s of the match; the report has {row['missed_seconds']} s missed and {row['standby_seconds']} s on standby")
