#!/usr/bin/env python3
"""A source calls its encoder by name over SRT. The name servers fail, which costs nothing. Then the encoder's gateway restarts, at the
same address. The source must call the address that it knows: from 8 s after the restart no frame may be missing.
With `rist` the edge's RIST output calls a named decoder, whose line is cut for 7 s. With `control` the name servers go on answering."""
import socket, struct, sys, time

from tests.rig.case import verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.encoders import SrtSender, play, udp
from tests.rig.loopback.sandbox import firewall, sh, spawn
from tests.rig.namespaces import own_mounts
from tests.rig.threads import in_background, later
from tests.rig.ts import frames

mode = sys.argv[1] if sys.argv[1:] else ""
own_mounts()
for name, text in (("resolv.conf", "nameserver 127.0.0.53\n"), ("nsswitch.conf", "hosts: dns\n")):
    open(name, "w").write(text)
    sh(f"mount --bind {name} /etc/{name}")
server, failing = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), []
server.bind(("127.0.0.53", 53))


def serve():
    while True:
        query, asker = server.recvfrom(1500)
        end = query.index(0, 12) + 5
        has_answer = query[end - 4:end - 2] == b"\0\1" and not failing
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\1\0\4\x7f\0\0\1" if has_answer else b""
        server.sendto(query[:2] + struct.pack(">5H", 0x8182 if failing else 0x8180, 1, has_answer, 0, 0) + query[12:end] + answer, asker)


in_background(serve)
feed = frames(clip(28, mux="-omit_video_pes_length 0"))
if mode == "rist":
    sink, send = Sink(6100), udp()
    spawn(["ristreceiver", "-i", "rist://@127.0.0.1:9000", "-o", "udp://127.0.0.1:6100"])
    rig = Chain(outputs=["rist://decoder.example.test:9000"])
    later(5, lambda: firewall("udp dport 9000 drop"))
    later(12, firewall)
else:
    send = SrtSender("srt://127.0.0.1:9000?mode=listener")
    rig = Chain(input="srt://encoder.example.test:9000")
    sink = rig.sink
    later(6, lambda: (send.process.kill(), send.process.wait(), SrtSender("srt://127.0.0.1:9000?mode=listener")))
if mode != "control":
    later(3, lambda: failing.append(True))
sent = play(feed, send)
time.sleep(3)
missing = Result(sent, sink).missing
before, after = sum(30 <= index < 90 for index in missing), sum(index >= 14 * 30 for index in missing)
failures = [line["message"] for role in rig.nodes for line in rig.log(role, "input_failed", "output_failed")]
verdict(rig.alive() and before < 30 and after <= rig.excused(), f"{after} of the last {len(sent) - 14 * 30} frames are missing; {failures[-1:]}")
