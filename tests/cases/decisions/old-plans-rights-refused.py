#!/usr/bin/env python3
"""A set runs on the last release ($LOCKSTEP_OLD, built from f0c82e3). It is stopped for the upgrade. That release's `plan` has taken the feed from rome, and
the folders are in place. No `grant` was ever given. The hosts start on the new release, and the files must mean what they did: rome stays dark.
With the argument `control`, they start on the old release."""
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
if "LOCKSTEP_OLD" not in os.environ:
    verdict(False, "could not judge: LOCKSTEP_OLD must name the program of f0c82e3")
NEW, BIN = BIN, os.path.abspath(os.environ["LOCKSTEP_OLD"])
HOSTS = "source", "north", "south", "oslo", "rome"
run("plan", "cup.toml")
sinks = Sink(6000), Sink(6001)
encode(50, 5000)
start(*HOSTS)
time.sleep(7)
if not all(gets(2, *sinks)):
    verdict(False, "not both sites played at first")
for node in nodes.values():
    node.terminate()
    node.wait()
text = open("cup.toml").read()
open("cup.toml", "w").write(text.replace('["oslo", "rome"]', '["oslo"]'))
run("plan", "cup.toml")
if not CONTROL:
    BIN = NEW
start(*HOSTS)
time.sleep(10)
oslo, rome = gets(3, *sinks)
said = [json.loads(line)["message"] for line in open("source.log") if "control_refused" in line]
verdict(oslo > 0 and rome == 0, f"in 3 s rome got {rome} bytes and oslo {oslo}; the source logged {said}")
