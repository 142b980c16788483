#!/usr/bin/env python3
"""A grant to paris fails beside a relay that is cut off. Beside the source the feed is then granted to paris's whole region, and later withdrawn from it:
both Done, and paris goes dark. The relay's line returns. The withdrawal was the last word, so paris must stay dark.
With the argument `control`, the failed command is left out. With `site`, the plan has granted the region another feed, and it passes."""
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
[feeds.studio]
sources = ["source"]
input = "udp://127.0.0.1:5001"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
north = { address = "127.0.0.1:7001", status.listen = 7081 }
south = { address = "127.0.0.1:7002", status.listen = 7082 }
[edges]
lima = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }
paris = { region = "europe", feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7084 }
rome = { region = "europe", status.listen = 7085 }
[[rights]]
feeds = ["final"]
to = ["lima"]
""" + ('[[rights]]\nfeeds = ["studio"]\nto = ["europe"]\n' if "site" in sys.argv else ""))
run("plan", "cup.toml")
sinks = Sink(6000), Sink(6001)
encode(70, 5000)
start("source", "north", "south", "lima", "paris")
time.sleep(7)
firewall("udp dport 7002 drop", "udp sport 7002 drop")
if not CONTROL:
    run("grant", "cup.admitting-key", file("south"), "final", "paris")
for verb in "grant", "withdraw":
    code, said = run(verb, "cup.admitting-key", file("source"), "final", "europe")
    time.sleep(4)
    if code or bool(gets(1, *sinks)[1]) != (verb == "grant"):
        verdict(False, f"`{verb}` beside the source did not take effect: {said!r}")
firewall()
time.sleep(12)
lima, paris = gets(3, *sinks)
run("controls", file("source"))
verdict(lima > 0 and paris == 0, f"the withdrawal said Done; 12 s after the relay's return, in 3 s, paris got {paris} bytes and lima {lima}")
