#!/usr/bin/env python3
"""One encoder's pictures reach two sources through two muxers that pack the sound differently, the standby 20 ms sooner. Nothing is lost and nothing fails.
Right outcome: the edge plays each picture and each frame of sound once, and no source says that its input loses packets.
With the argument `small`, the standby's pieces of sound are smaller still. With `tables`, the muxers differ only in their tables and PCRs.
With `control`, both sources get one muxer's bytes."""
import sys, time

from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import muxed_twice
from tests.rig.loopback.encoders import play, rtp, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.threads import later

OTHER = "-pcr_period 40 -pat_period 0.25" if "tables" in sys.argv else "-pes_payload_size " + ("0" if "small" in sys.argv else "1000")
first, second = muxed_twice(14, "" if CONTROL else OTHER)
rig = Chain(input="rtp://127.0.0.1:5000")
rig.add_standby()
time.sleep(4)
later(0, lambda: play(second, rtp(udp(5002))))
time.sleep(0.02)
result = rig.finish(play(first, rtp(udp())))
blamed = [role for role in ("source", "standby") if any("input loses packets" in line["message"] for line in rig.log(role))]


def count(data, kind):
    """The frames of sound or the pictures that ffprobe finds."""
    open("counted.ts", "wb").write(data)
    return int(sh(f"ffprobe -v quiet -select_streams {kind} -count_packets -show_entries stream=nb_read_packets -of default=nw=1:nk=1 counted.ts").split()[0])


sent, had = [(count(data, "a"), count(data, "v")) for data in (b"".join(data for _, data in first), bytes(rig.sink.data))]
leads = sum("leading from" in line["message"] for role in ("source", "standby") for line in rig.log(role))
verdict(sent == had and not blamed, f"the encoder made {sent} frames of sound and pictures, and the edge played {had}, with {rig.gaps()} logged as gaps; "
        f"the lead passed {leads - 1} times; these say that their input loses packets: {blamed}")
