#!/usr/bin/env python3
"""An applied plan moves the host box from the site oslo, which has the feed, to the site rome, which has no right to it.
Right outcome: all that box played was played at oslo, so the report bills oslo for it, and rome for nothing.
With the argument `control`, box stays at oslo, and the plan takes the right from oslo."""
import sys
sys.dont_write_bytecode = True
from rig import *
CONTROL = sys.argv[1:2] == ["control"]
nodes = {}


def run(*words):
    done = sp.run([BIN, *words], stdin=sp.DEVNULL, stdout=sp.PIPE, stderr=sp.STDOUT, text=True, timeout=40)
    if done.returncode != 0:
        verdict(False, f"could not judge: {words[0]} said {done.stdout!r}")


def set_up(text):
    os.makedirs("desk")
    open("desk/cup.toml", "w").write(text)
    run("plan", "desk/cup.toml")
    shutil.copytree("desk/hosts", "hosts")
    for host in os.listdir("hosts"):
        nodes[host] = spawn([BIN, "run", f"hosts/{host}/node.toml"], stderr=open(host + ".log", "a"))


def apply(text):
    open("desk/cup.toml", "w").write(text)
    run("apply", "desk/cup.toml")


def report(*words):
    rows = json.loads(sh(f"'{BIN}' report hosts/source/node.toml --json {' '.join(words)}"))["sites"]
    return {(row["site"], row["feed"]): row for row in rows}


PLAN = """name = "cup"
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
box = { site = "%s", status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }
rome-1 = { site = "rome", status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }
lima = { status.listen = 7084, feeds.final.outputs = "udp://127.0.0.1:6002" }
[[rights]]
feeds = ["final"]
to = %s
"""
feed, sinks = frames(clip(55)), [Sink(6000), Sink(6001), Sink(6002)]
set_up(PLAN % ("oslo", ["oslo", "lima"]))
threading.Thread(target=play, args=(feed, udp()), daemon=True).start()
time.sleep(12)
# An edge closes an entry at every tenth second.
time.sleep((8 - time.time()) % 10)
apply(PLAN % ("oslo" if CONTROL else "rome", ["lima"]))
time.sleep(25)
got, rows = len(frames(bytes(sinks[0].data))), report()
played = {site: row["frames_played"] for (site, _), row in rows.items()}
verdict(played.get("rome", 0) == 0 and abs(played["oslo"] - got) < 10,
        f"oslo's decoder got {got} frames and rome's {len(sinks[1].data)} bytes; the report bills oslo for {played['oslo']} "
        f"({rows['oslo', 'final']['unrecorded_seconds']} s unrecorded), and rome, which never had a right, for {played.get('rome', 0)}")
