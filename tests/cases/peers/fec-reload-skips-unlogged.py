#!/usr/bin/env python3
"""A slow feed with SMPTE 2022-1 FEC has taught its input a delay. A reload takes the `fec` option away, and with it the frames that
were being delayed. The edge must log those, as a gap or a hole. With `stated` the URL names the delay. With `control` the reload changes nothing."""
import signal, struct, sys
from pathlib import Path

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.encoders import play, udp
from tests.rig.threads import later
from tests.rig.ts import frames

OPTIONS, media, columns, sent = "?fec=1" + "&latency=800" * ("stated" in sys.argv), udp(), udp(5002), []


def send(payload):
    """One column of one datagram is a copy of it, which here comes 50 datagrams later."""
    media(struct.pack(">BBHII", 0x80, 33, len(sent), 0, 7) + payload)
    sent.append(payload)
    if (number := len(sent) - 51) >= 0:
        old = sent[number]
        columns(struct.pack(">BBHII", 0x80, 96, number, 0, 0) + struct.pack(">HHB7xBBBB", number, len(old), 0x80 | 33, 0, 1, 1, 0) + old)


def reload():
    file = Path("source.toml")
    file.write_text(file.read_text().replace(OPTIONS, OPTIONS * CONTROL))
    rig.nodes["source"].send_signal(signal.SIGHUP)


feed = frames(clip(10, mux="-omit_video_pes_length 0"))
rig = Chain("rtp://127.0.0.1:5000" + OPTIONS)
later(7, reload)
result = rig.finish(play(feed, send), 3)
verdict(rig.alive() and max(result.delays.values()) > 1500 and (len(result.missing) <= rig.gaps() + 1 or (len(result.missing) <= 30 and rig.holes())),
        f"{result}; the edge logs gaps of {rig.gaps()}, and {rig.holes()} holes")
