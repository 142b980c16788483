#!/usr/bin/env python3
"""The site oslo has two hosts. A `site` that takes the second out fails beside a relay that is cut off. The operator thinks again, and names both
hosts beside the source: Done. The relay's line returns. The last word was confirmed, so both must go on playing.
With the argument `control`, the failed command is left out."""
import sys
sys.dont_write_bytecode = True
from rig import *
CONTROL = "control" in sys.argv
nodes = {}


def run(*words):
    done = sp.run([BIN, *words], stdin=sp.DEVNULL, stdout=sp.PIPE, stderr=sp.STDOUT, text=True, timeout=40)
    if VERBOSE:
        print("$", *words, f"-> {done.returncode}\n{done.stdout}", end="")
    return done.returncode, done.stdout


def file(host):
    return f"hosts/{host}/node.toml"


def start(*hosts):
    for host in hosts:
        nodes[host] = spawn([BIN, "run", file(host)], stderr=open(host + ".log", "a"))


def encode(seconds, *ports):
    sends = [udp(port) for port in ports]
    threading.Thread(target=play, args=(frames(clip(seconds)), lambda data: [send(data) for send in sends]), daemon=True).start()


def gets(seconds, *sinks):
    """The bytes that each decoder gets in this time."""
    before = [len(sink.data) for sink in sinks]
    time.sleep(seconds)
    return [len(sink.data) - had for sink, had in zip(sinks, before)]


open("cup.toml", "w").write("""name = "cup"
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
north = { address = "127.0.0.1:7001", status.listen = 7081 }
south = { address = "127.0.0.1:7002", status.listen = 7082 }
[edges]
oslo-1 = { site = "oslo", feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }
oslo-2 = { site = "oslo", feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7084 }
[[rights]]
feeds = ["final"]
to = ["oslo"]
""")
run("plan", "cup.toml")
sinks = Sink(6000), Sink(6001)
encode(60, 5000)
start("source", "north", "south", "oslo-1", "oslo-2")
time.sleep(7)
firewall("udp dport 7002 drop", "udp sport 7002 drop")
if not CONTROL:
    run("site", "--force", "cup.admitting-key", file("south"), "oslo", "oslo-1")
code, said = run("site", "cup.admitting-key", file("source"), "oslo", "oslo-1", "oslo-2")
if code or not all(gets(2, *sinks)):
    verdict(False, f"not both hosts played after `site` said {said!r}")
firewall()
time.sleep(10)
first, second = gets(3, *sinks)
run("controls", file("source"))
verdict(first > 0 and second > 0, f"`site` said Done; 10 s after the relay's return, in 3 s, oslo-2 got {second} bytes and oslo-1 {first}")
