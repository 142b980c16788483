#!/usr/bin/env python3
"""The source is cut off from everyone but oslo, which it feeds directly. Oslo's key is revoked beside paris, an edge that has no feed open. No source can know of that,
so the command must not say Done while oslo plays on. With the argument `control`, it is given beside the relay north."""
import sys
sys.dont_write_bytecode = True
from rig import *
CONTROL = sys.argv[1:] == ["control"]
nodes = {}


def run(*words, date=None):
    """Runs a command, if need be on a machine with a wrong date. Returns its exit code and what it printed."""
    done = sp.run((["faketime", "-f", date] if date else []) + [BIN, *words], stdin=sp.DEVNULL, stdout=sp.PIPE, stderr=sp.STDOUT,
                  text=True, timeout=30, env={**os.environ, "DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"})
    if VERBOSE:
        print("$", date or "", *words, f"-> {done.returncode}\n{done.stdout}", end="")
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
oslo = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }
rome = { feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7084 }
paris = { status.listen = 7085 }
[[rights]]
feeds = ["final"]
to = ["oslo", "rome"]
""")
text = open("cup.toml").read().replace("oslo = {", 'oslo = { listen = "127.0.0.1:7005",')
open("cup.toml", "w").write(text)
run("plan", "cup.toml")
sinks = Sink(6000), Sink(6001)
encode(60, 5000)
start("source", "north", "south", "oslo", "rome", "paris")
time.sleep(8)
firewall("udp sport 7000 udp dport 7005 accept", "udp sport 7005 udp dport 7000 accept",
         "udp dport { 7000, 7005 } drop", "udp sport { 7000, 7005 } drop")
time.sleep(8)
run("keys", "revoke", "cup.admitting-key", "oslo")
code, said = run("revoke", file("north" if CONTROL else "paris"), "oslo.revocation")
time.sleep(5)
oslo, _ = gets(2, *sinks)
verdict(code != 0 or oslo == 0, f"`revoke` exited with {code} and said {' '.join(said.split())!r}; 5 s later, in 2 s, oslo got {oslo} bytes")
