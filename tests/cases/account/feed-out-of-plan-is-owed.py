#!/usr/bin/env python3
"""The feed studio is taken out of the plan by `apply` while its encoder runs, and 25 s later it is put back.
Right outcome: no site is charged for the time in which the plan had no such feed.
With the argument `control`, the feed stays in the plan, and the right to it is taken away for that time."""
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


def plan(has_studio):
    text = """name = "cup"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { status.listen = 7082 }
"""
    for port, name in enumerate(["final", "studio"] if has_studio or CONTROL else ["final"]):
        text += f'[feeds.{name}]\nsources = ["source"]\ninput = "udp://127.0.0.1:{5000 + port}"\noutputs = "udp://127.0.0.1:{6000 + port}"\n'
    return text + f'[[rights]]\nto = ["oslo"]\nfeeds = {["final", "studio"] if has_studio else ["final"]}\n'


feed, sinks = frames(clip(80)), [Sink(6000), Sink(6001)]
set_up(plan(True))
for port in 5000, 5001:
    threading.Thread(target=play, args=(feed, udp(port)), daemon=True).start()
time.sleep(15)
apply(plan(False))
time.sleep(25)
apply(plan(True))
time.sleep(30)
row = report()["oslo", "studio"]
verdict(row["frames_played"] > 600 and row["unrecorded_seconds"] < 3,
        f"oslo, which never failed, has {row['unrecorded_seconds']} s unrecorded of studio, and played {row['frames_played']} frames")
