#!/usr/bin/env python3
"""The leading source is cut off for 20 s, and the standby takes over. Meanwhile rome's right to the next match is withdrawn, with Done, and that match begins.
Right outcome: rome, which never had the match, is not charged for it.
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


set_up(match(32, 60))
encode(5000, 5001)
until(13)
lose_venue()
until(14)
run("withdraw", "desk/cup.admitting-key", "hosts/source/node.toml", "semi", "rome")
until(33)
regain_venue()
until(84)
rows = report("--match", "semi")
charged = rows.get(("rome", "final"), {}).get("unrecorded_seconds", 0)
verdict(rows["oslo", "final"]["frames_played"] > 800 and charged == 0,
        f"rome had no right and got {len(sinks[1].data)} bytes; the report of the 28 s match charges it {charged} s unrecorded")
