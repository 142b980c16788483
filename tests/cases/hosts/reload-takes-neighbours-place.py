#!/usr/bin/python3 -B
"""An edge sends to two decoders on one port number, as is usual. They are given by name, on UDP port
6100: one is sent to 800 ms early, and the other on time. The operator changes `ttl` on both, and reloads.
Right outcome: each decoder gets every frame, or the edge logs those that it did not get.
With `control` the decoders are given by address."""
import socket, subprocess, time

from tests.rig.case import BIN, CONTROL, VERBOSE, verdict
from tests.rig.loopback.chain import Chain
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Result, Sink
from tests.rig.loopback.encoders import play, udp
from tests.rig.loopback.sandbox import sh, spawn
from tests.rig.namespaces import own_mounts
from tests.rig.threads import later
from tests.rig.ts import frames

own_mounts()
for name, text in (("hosts", "127.0.0.11 early.test\n127.0.0.12 studio.test\n"), ("nsswitch.conf", "hosts: files\n")):
    open(name, "w").write(text)
    sh(f"mount --bind {name} /etc/{name}")


def decoder(address):
    sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sock.bind((address, 6100))
    return Sink(0, sock)


early, studio = ("127.0.0.11", "127.0.0.12") if CONTROL else ("early.test", "studio.test")
feed = frames(clip(16, mux="-omit_video_pes_length 0"))
sinks = decoder("127.0.0.11"), decoder("127.0.0.12")
rig = Chain(outputs=[f"udp://{early}:6100?ttl=8&offset=-800ms", f"udp://{studio}:6100?ttl=8"])


def reload():
    text = open("edge.toml").read()
    open("edge.toml", "w").write(text.replace("ttl=8", "ttl=9"))
    spawn([BIN, "reload", "edge.toml"]).wait()


later(10, reload)
sent = play(feed, udp())
time.sleep(2)
had = set(range(7 * 30, len(sent))) - set(Result(sent, rig.sink).missing)
lost = sorted(had & set(Result(sent, sinks[1]).missing))
logged = sum(line["frames"] for line in rig.log("edge", "output_gap") if studio in line["output"])
if VERBOSE:
    rig.show(30)
    print(subprocess.run([BIN, "report", "edge.toml"], capture_output=True, text=True).stdout)
verdict(rig.alive() and len(had) > 200 and len(lost) <= logged + 1,
        f"the decoder that is on time lacks {len(lost)} frames that an unchanged output got {lost[:1] + lost[-1:]}; output_gap names {logged}")
