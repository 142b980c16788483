#!/usr/bin/env python3
"""The owner starts `lockstep apply` over a far path, with a plan that aims rome's output at the wrong port, and presses Ctrl-C. rome plays on, and the
plan's file is put back. Later somebody grants oslo a feed, with `lockstep grant`. Right outcome: that changes nothing at rome.
With the argument `control`, the grant is left out."""
import socket, time

from tests.rig.case import BIN, CONTROL, verdict
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, gets
from tests.rig.loopback.desk import file, install, run, start, write
from tests.rig.loopback.encoders import encode
from tests.rig.loopback.plans import plan
from tests.rig.loopback.sandbox import firewall, spawn
from tests.rig.threads import in_background, later
from tests.rig.ts import frames

FPS = 30

HOSTS = "source", "relay", "oslo", "rome"

feed = frames(clip(45))
parts = {"oslo": ', listen = ":7010"', "rome": ', listen = ":7011"', "tail": '[[rights]]\nfeeds = ["final"]\nto = ["rome"]'}
write(plan(**parts))
run("plan", "desk/cup.toml")
install(*HOSTS)
firewall("udp dport { 7000, 7001 } udp sport != 7000-7020 drop")
near, far, desk = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM), [None]
near.bind(("127.0.0.1", 7019))
far.bind(("127.0.0.1", 7020))


def carry(inward):
    """The desk's only path to the set, of 150 ms each way."""
    while True:
        data, sender = (near if inward else far).recvfrom(2000)
        if inward:
            desk[0] = sender
        later(0.15, lambda data=data: far.sendto(data, ("127.0.0.1", 7000)) if inward else near.sendto(data, desk[0]))


for inward in (True, False):
    in_background(carry, inward)
start(*HOSTS)
sinks, sent = (Sink(6001), Sink(6002)), encode(feed, 5000)
time.sleep(12)
write(plan(**parts, port=6002))
before, applying = open("desk/cup.admitted").read(), spawn([BIN, "apply", "desk/cup.toml", "--via", "127.0.0.1:7019"])
while open("desk/cup.admitted").read() == before and applying.poll() is None:
    time.sleep(0.005)
time.sleep(0.1)
applying.terminate()
write(plan(**parts))
time.sleep(8)
first = gets(1, *sinks)
if not first[0] or first[1]:
    verdict(first[1] > 0, f"could not judge, unless the apply came through whole: {first}")
said = "" if CONTROL else run("grant", "desk/cup.admitting-key", file("source"), "final", "oslo")[1]
time.sleep(5)
right, wrong = gets(2, *sinks)
verdict(right > 0 and wrong == 0, f"8 s after the abort rome still played to its decoder; 5 s after the grant ({said[:40]!r}), in 2 s, the decoder got "
                                  f"{right} bytes and the wrong port {wrong}")
