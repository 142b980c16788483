#!/usr/bin/env python3
"""The leading source is cut off for 20 s, and the standby takes over. Meanwhile an applied plan gives the match extra time, and its old end passes.
After the cut has healed, rome's host is dead for 12 s of the extra time.
Right outcome: the match's report has those seconds as unrecorded.
With the argument `control`, the first source is killed and restarted, and not cut off."""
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


def date(moment):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(zero + moment))


def until(moment):
    time.sleep(max(0, zero + moment - time.time()))


def start(host):
    nodes[host] = spawn([BIN, "run", f"hosts/{host}/node.toml"], stderr=open(host + ".log", "a"))


def encode(*ports):
    sends = [udp(port) for port in ports]
    threading.Thread(target=play, args=(feed, lambda part: [send(part) for send in sends]), daemon=True).start()


def lose_venue():
    nodes["venue"].kill() if CONTROL else firewall("udp dport 7003 drop", "udp sport 7003 drop")


def regain_venue():
    start("venue") if CONTROL else firewall()


PLAN = """name = "cup"
[feeds.final]
sources = ["venue", "source"]
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080, feeds.final.input = "udp://127.0.0.1:5000" }
venue = { address = "127.0.0.1:7003", status.listen = 7084, feeds.final.input = "udp://127.0.0.1:5001" }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }
rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }
"""
feed, sinks = frames(clip(85)), [Sink(6000), Sink(6001)]
zero = int(time.time()) + 1


def match(begins, ends):
    return PLAN + f"""[matches.semi]
feeds = ["final"]
from = {date(begins)}
until = {date(ends)}
[[rights]]
matches = ["semi"]
to = ["oslo", "rome"]
"""


set_up(match(10, 28))
encode(5000, 5001)
until(13)
lose_venue()
until(14)
apply(match(10, 60))
until(33)
regain_venue()
until(42)
nodes["rome"].kill()
until(54)
start("rome")
until(84)
row = report("--match", "semi")["rome", "final"]
verdict(row["unrecorded_seconds"] > 10, f"rome was dead for 12 s of the match; its row has {row['frames_played']} of 1500 frames played, "
        f"{row['frames_missed']} missed and {row['unrecorded_seconds']} s unrecorded")
