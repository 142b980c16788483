#!/usr/bin/env python3
"""An applied plan no longer has the site oslo, which revokes it while it plays. No host or line fails.
Right outcome: the report has all but oslo's last moments as played, and just those as unrecorded.
With the argument `control`, oslo stays in the plan and only loses its right."""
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
lima = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }
%s
[[rights]]
feeds = ["final"]
to = %s
"""
OSLO = 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }'
feed, sinks = frames(clip(55)), [Sink(6000), Sink(6001)]
set_up(PLAN % (OSLO, ["oslo", "lima"]))
threading.Thread(target=play, args=(feed, udp()), daemon=True).start()
time.sleep(12)
# An edge closes an entry at every tenth second.
time.sleep((9 - time.time()) % 10)
apply(PLAN % (OSLO if CONTROL else "", ["lima"]))
time.sleep(25)
got, row = len(frames(bytes(sinks[0].data))), report()["oslo", "final"]
verdict(got - row["frames_played"] < 75 and row["unrecorded_seconds"] < 2
        and abs(got - row["frames_played"] - 30 * row["unrecorded_seconds"]) < 15,
        f"oslo's decoder got {got} frames with no gap; the report has {row['frames_played']} played and {row['unrecorded_seconds']} s unrecorded")
