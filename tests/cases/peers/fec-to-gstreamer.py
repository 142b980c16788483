#!/usr/bin/env python3
"""An edge sends RTP with SMPTE 2022-1 FEC to GStreamer's rtpst2022-1-fecdec, over a path that loses stray datagrams and bursts as long
as a row. GStreamer must repair all of it. A second edge starts 5 s later, and must send the same FEC datagrams as the first.
With `paced` the feed has a constant rate and both outputs are paced. With `control` nothing is lost."""
import sys

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import firewall, spawn
from tests.rig.threads import later
from tests.rig.ts import frames

paced = "paced" in sys.argv
options = "?fec=prompeg=l=6:d=5" + "&pace=1" * paced
feed = frames(clip(14, "-c:v libx264 -preset ultrafast -g 30 -b:v 2M", "-omit_video_pes_length 0" + " -muxrate 3M" * paced))
first, second = ([Sink(port + up) for up in (0, 2, 4)] for port in (6300, 6400))
repaired, caps = Sink(6200), "application/x-rtp,media=video,clock-rate=90000,encoding-name=MP2T,payload="
spawn(f"gst-launch-1.0 rtpst2022-1-fecdec name=fec ! udpsink host=127.0.0.1 port=6200 sync=false async=false "
      f"udpsrc port=6100 buffer-size=4000000 caps={caps}33 ! fec.sink udpsrc port=6102 caps={caps}96 ! fec.fec_0 "
      f"udpsrc port=6104 caps={caps}96 ! fec.fec_1".split())
rig = Chain(outputs=[f"rtp://127.0.0.1:{port}{options}" for port in (6100, 6300)])
if not CONTROL:
    later(2, lambda: firewall("udp dport 6100 numgen inc mod 101 { 10-15, 70 } drop"))
later(12, firewall)
later(5, lambda: rig.add_edge("twin", [f"rtp://127.0.0.1:6400{options}"]))
rig.finish(play(feed, udp()))


def datagrams(sink):
    return [bytes(sink.data[a:b]) for a, b in zip(sink.offsets, sink.offsets[1:] + [len(sink.data)])]


# GStreamer gives a repaired datagram the SSRC 0.
sent, got = ({data[:8] + data[12:] for data in datagrams(sink)} for sink in (first[0], repaired))
mended = sum(data[8:12] == bytes(4) for data in datagrams(repaired))
ours, twins = ({data for sink in sinks[1:] for data in datagrams(sink)} for sinks in (first, second))
stalls = len(rig.log("edge", "gap", "output_gap"))
verdict(rig.alive() and len(sent) > 2000 and len(sent - got) <= 6 * stalls and not got - sent and (mended > 100 or CONTROL)
        and len(twins) > 400 and len(twins - ours) <= 20 * stalls,
        f"GStreamer repaired {mended} datagrams, lacks {len(sent - got)} of {len(sent)} and made up {len(got - sent)}; "
        f"{len(twins - ours)} of the twin's {len(twins)} FEC datagrams are not the first edge's; it logged {stalls} gaps")
