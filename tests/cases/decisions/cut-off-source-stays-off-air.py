#!/usr/bin/env python3
"""The feed is off air, and the leading source's venue is cut off, so that it has no input either. The operator runs on-air, and the
standby carries the match. In it rome's host is dead for 12 s. Then the first source is back.
Right outcome: the report has those seconds as unrecorded, as it does until the first source is back.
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
set_up(PLAN)
sends = [udp(5000), udp(5001)]
play(feed[:240], lambda part: [send(part) for send in sends])
run("off-air", "hosts/source/node.toml")
until(13)
lose_venue()
until(16)
feed = feed[600:]
encode(5000)
run("on-air", "hosts/source/node.toml")
until(30)
nodes["rome"].kill()
until(42)
start("rome")
until(68)
span = "--from", date(25), "--to", date(45)
before = report(*span)["rome", "final"]
regain_venue()
until(80)
row = report(*span)["rome", "final"]
verdict(row["unrecorded_seconds"] > 10, f"rome was dead for 12 s of these 20; the report had {before['unrecorded_seconds']} s unrecorded, and once "
        f"the first source is back has {row['frames_played']} of 600 frames played, {row['frames_missed']} missed and {row['unrecorded_seconds']} s unrecorded")
