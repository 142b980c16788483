#!/usr/bin/env python3
"""An edge's outputs and viewers have `program=1&audio=eng,fra` of a multiplex. A twin starts late, and the edge is upgraded on air.
Right outcome: ffprobe finds only what was chosen, each chosen packet is exact, the twins' RTP datagrams are equal, and their numbers
run on. An output for a program that is absent gets nothing, and the status says so.
With the argument `control`, there is no upgrade."""
import urllib.request
from pathlib import Path

from tests.rig import case
from tests.rig.case import CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.decoders import Sink, datagrams, playing, rtp_leaps
from tests.rig.loopback.encoders import await_end, encode
from tests.rig.loopback.multiplex import CUE_PID, SOUND_PIDS, multiplex, probed
from tests.rig.loopback.sandbox import sh
from tests.rig.loopback.successors import must_upgrade
from tests.rig.ts import VIDEO_PID, frames, packets, pid

CHOSEN, KEPT = "program=1&audio=eng,fra", (VIDEO_PID, SOUND_PIDS["eng"], SOUND_PIDS["fra"], CUE_PID)
stream = multiplex(14)
feed = frames(stream)
first, twin, second_program, absent = (Sink(port) for port in (6010, 6012, 6014, 6016))
outputs = [f"rtp://127.0.0.1:6010?late=1s&{CHOSEN}", "udp://127.0.0.1:6014?late=1s&program=2", "udp://127.0.0.1:6016?program=9"]
chain = Chain(outputs=[*outputs, f"chosen.ts?{CHOSEN}"], edits={"edge": {"open = true": 'open = true\nprogram = 1\naudio = ["fre"]'}})
sent = encode(feed)
playing(first)
chain.add_edge("twin", [f"rtp://127.0.0.1:6012?late=1s&{CHOSEN}"])
with urllib.request.urlopen("http://127.0.0.1:8080/live.ts", timeout=20) as viewer:
    viewed = viewer.read(80_000)
status = sh(f"'{case.BIN}' status edge.toml || true").decode()
if not CONTROL:
    must_upgrade("edge.toml")
await_end(sent, feed, 2)

kept = lambda data: b"".join(packet for packet in packets(data) if pid(packet) in KEPT)
by_number = [{datagram[2:4]: datagram for datagram in datagrams(sink)} for sink in (first, twin)]
both = by_number[0].keys() & by_number[1].keys()
by_rtp, recorded = b"".join(datagram[12:] for datagram in datagrams(first)), Path("chosen.ts").read_bytes()
findings = {
    "ffprobe": all(probed(data) == {1: ["h264", "eng", "fra", "scte_35"]} for data in (by_rtp, recorded)),
    "other packets": {pid(packet) for packet in packets(by_rtp + recorded)} == {0, 0x1000, 0x1FFF, *KEPT},
    "exact packets": all(kept(data) in kept(stream) and len(kept(data)) > 0.7 * len(kept(stream)) for data in (by_rtp, recorded)),
    "the second program": probed(bytes(second_program.data)) == {2: ["h264", "eng"]},
    "viewers": probed(viewed) == {1: ["h264", "fra", "scte_35"]},
    "twins": len(both) > 200 and all(by_number[0][number] == by_number[1][number] for number in both),
    "RTP numbers": not rtp_leaps(first),
    "the absent program": not absent.data and "no program 9" in status and chain.log("edge", "selection_absent"),
}
wrong = [name for name, holds in findings.items() if not holds]
verdict(not wrong, f"{len(both)} datagrams were compared; wrong: {wrong}")
