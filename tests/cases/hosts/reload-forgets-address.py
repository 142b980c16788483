#!/usr/bin/python3 -B
"""An edge sends to a decoder by name. The name servers fail, which costs nothing. The operator then changes one option of that
output (`ttl`) and reloads. "Reloads need no name server", and "a name keeps its last address while name servers are silent": so
the decoder must play on. With `input` it is a source's SRT caller whose `latency` changes, which may cost an encoder's restart.
With `control` the name servers go on answering."""
import socket, struct, subprocess, sys, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.encoders import SrtSender, play, udp
from tests.rig.loopback.sandbox import sh
from tests.rig.namespaces import own_mounts
from tests.rig.threads import in_background, later
from tests.rig.ts import frames

own_mounts()
for name, text in (("resolv.conf", "nameserver 127.0.0.53\n"), ("nsswitch.conf", "hosts: dns\n")):
    open(name, "w").write(text)
    sh(f"mount --bind {name} /etc/{name}")
server, silent = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), []
server.bind(("127.0.0.53", 53))


def serve():
    while True:
        query, asker = server.recvfrom(1500)
        end = query.index(0, 12) + 5
        is_v4 = query[end - 4:end - 2] == b"\0\1"
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\1\0\4\x7f\0\0\1" if is_v4 else b""
        if not silent:
            server.sendto(query[:2] + struct.pack(">5H", 0x8180, 1, is_v4, 0, 0) + query[12:end] + answer, asker)


in_background(serve)
feed = frames(clip(24, mux="-omit_video_pes_length 0"))
if "input" in sys.argv:
    role, old, new = "source", "latency=120", "latency=200"
    send = SrtSender("srt://127.0.0.1:9000?mode=listener")
    rig = Chain(input="srt://encoder.example.test:9000?latency=120")
    sink = rig.sink
else:
    role, old, new = "edge", "ttl=8", "ttl=9"
    sink, send = Sink(6100), udp()
    rig = Chain(outputs=["udp://decoder.example.test:6100?ttl=8"])
said = []


def reload():
    text = open(role + ".toml").read()
    open(role + ".toml", "w").write(text.replace(old, new))
    said.append(subprocess.run([BIN, "reload", role + ".toml"], capture_output=True, text=True).stdout.strip())


if not CONTROL:
    later(5, lambda: silent.append(True))
later(9, reload)
sent = play(feed, send)
time.sleep(2)
missing = Result(sent, sink).missing
before, after = sum(150 <= index < 210 for index in missing), sum(index >= 12 * 30 for index in missing)
failures = [line["message"] for line in rig.log(role, "input_failed", "output_failed")]
verdict(rig.alive() and after <= 30 + rig.excused(),
        f"{after} of the last {len(sent) - 360} frames are missing, and {before} of 60 before the reload, which said {said}; {failures[-1:]}")
