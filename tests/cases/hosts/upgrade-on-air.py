#!/usr/bin/env python3
"""The only relay, the only source and a site's only host are upgraded on air to a release with more fields on the wire, and the edge
then back again. The UDP and RTP decoders and the recording must lack nothing, both reports must bill every frame, the viewers' port
must refuse no connection, and an SRT receiver that calls again must get the feed."""
import socket
import time

from tests.rig import case
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.sandbox import spawn
from tests.rig.loopback.situations.upgrades import LATER, Upgrades
from tests.rig.loopback.successors import processes
from tests.rig.threads import in_background

rig = Upgrades(32, "srt://:9000?passphrase=correct-horse")
srt = Sink(6004)
spawn(["srt-live-transmit", "-q", "srt://127.0.0.1:9000?passphrase=correct-horse", "udp://127.0.0.1:6004"])
refused = []


def knock():
    while True:
        with socket.socket() as viewer:
            refused.extend(filter(None, [viewer.connect_ex(("127.0.0.1", 8080))]))
        time.sleep(0.01)


in_background(knock)
steps = [] if CONTROL else [("relay", LATER), ("source", LATER), ("edge", LATER), ("edge", case.BIN)]
for name, program in steps:
    code, said = rig.upgrade(name, program)
    if code or str(processes(name)[-1]) not in said:
        verdict(False, f"the {name}'s upgrade exited with {code}: {said}")
    time.sleep(0.5)
(by_srt,) = gets(3, srt)
good, figures = rig.judge()
exits = [node.poll() for node in rig.chain.nodes.values()]
verdict(good and by_srt and not refused and (CONTROL or exits == [0, 0, 0]),
        f"{figures}; {len(refused)} connections refused; {by_srt} by SRT; the first processes exited with {exits}")
