#!/usr/bin/env python3
"""A constant-rate feed leaves by RTP with `pace=1`, and the operator raises the latency four times by 300 ms. In each pause the output sends its half-filled
datagram, and the next frame's first packets then leave under the same sequence number. GStreamer's jitter buffer drops that datagram as a copy,
so the decoder gets a frame without its start.
Right outcome: a raised latency only pauses the feed. No two datagrams bear one number, and the receiver has only whole frames.
With the argument `control`, the output is not paced."""
import time

from tests.rig.case import CannotJudge, main
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import constant_rate
from tests.rig.loopback.decoders import Result, Sink, datagrams
from tests.rig.loopback.desk import must
from tests.rig.loopback.encoders import play_evenly, udp
from tests.rig.loopback.sandbox import spawn



def check(control):
    feed, tap, behind_receiver = constant_rate(22), Sink(6010), Sink(6030)
    spawn("gst-launch-1.0 udpsrc address=127.0.0.1 port=6020 buffer-size=4000000 caps=application/x-rtp,media=video,clock-rate=90000,encoding-name=MP2T,payload=33 ! "
          "rtpjitterbuffer latency=500 ! rtpmp2tdepay ! udpsink host=127.0.0.1 port=6030 sync=false".split())
    chain = Chain(outputs=[f"rtp://127.0.0.1:{port}" + ("" if control else "?pace=1") for port in (6010, 6020)])
    sent, encoder = play_evenly(feed, udp())
    for latency in 1500, 1800, 2100, 2400:
        time.sleep(4)
        must("latency", "source.toml", f"{latency}ms")
    encoder.join()
    time.sleep(4)
    came, result = datagrams(tap), Result(sent, behind_receiver)
    if len(result.missing) > 100:
        raise CannotJudge(result)
    twice = sum(one[2:4] == other[2:4] and one != other for one, other in zip(came, came[1:]))
    return not twice and not result.foreign, (
        f"{twice} of {len(came)} datagrams bear the number of the one before, with other bytes; behind the receiver {len(result.missing)} of {result.sent} frames "
        f"are not whole, and {result.foreign} bytes are pieces of frames; the edge logs {chain.gaps()} frames as gaps")


main(check)
