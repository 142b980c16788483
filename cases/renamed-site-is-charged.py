#!/usr/bin/env python3
"""An applied plan renames the site of two twins from north to nord. They are restarted one after the other, so the decoders miss nothing.
Right outcome: no row of the report has missed frames or unrecorded time for the site, and the rows' frames add up to what the decoders got.
With the argument `control`, the site keeps its name."""
import sys
sys.dont_write_bytecode = True
from rig import *
CONTROL, FPS, nodes = "control" in sys.argv[1:], 30, {}


def run(*words):
    """Returns a command's exit code and what it printed."""
    done = sp.run([BIN, *words], stdin=sp.DEVNULL, stdout=sp.PIPE, stderr=sp.STDOUT, text=True, timeout=40)
    if VERBOSE:
        print("$", *words, f"-> {done.returncode}\n{done.stdout[:1800]}", end="", flush=True)
    return done.returncode, done.stdout


def write(text):
    os.makedirs("desk", exist_ok=True)
    open("desk/cup.toml", "w").write(text)


def file(host):
    return f"hosts/{host}/node.toml"


def install(*hosts):
    for host in hosts:
        shutil.copytree("desk/hosts/" + host, "hosts/" + host, dirs_exist_ok=True)


def start(*hosts):
    for host in hosts:
        nodes[host] = spawn([BIN, "run", file(host)], stderr=open(host + ".log", "a"))


def encode(feed, port=5000):
    """Returns the list that the frames are noted in as they are sent."""
    send, sent, zero = udp(port), [], time.time()

    def go():
        for t, data in feed:
            time.sleep(max(0, zero + t - time.time()))
            sent.extend(play([(t, data)], send))
    threading.Thread(target=go, daemon=True).start()
    return sent


def got(sent, data, begins, ends):
    """How many of the frames that were sent in that span are in `data`, and how many were sent."""
    data, owed = bytes(data), [frame for t, frame in list(sent) if begins <= t < ends]
    return sum(frame in data for frame in owed), len(owed)


def date(moment):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(moment))


def until(moment):
    time.sleep(max(0, moment - time.time()))


def report(host, *words):
    rows = json.loads(sh(f"'{BIN}' report {file(host)} --json {' '.join(words)}"))["sites"]
    return {row["site"]: row for row in rows}


PLAN = """name = "cup"
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
"""
def plan(site):
    write(PLAN + "".join(f'host-{n} = {{ site = "{site}", status.listen = {7082 + n}, feeds.final.outputs = "udp://127.0.0.1:600{n}" }}\n' for n in (0, 1)))


feed = frames(clip(85))
plan("north")
run("plan", "desk/cup.toml")
install("source", "relay", "host-0", "host-1")
start("source", "relay", "host-0", "host-1")
sinks, sent = (Sink(6000), Sink(6001)), encode(feed)
# Entries end at each tenth second.
begins = (int(time.time()) + 19) // 10 * 10
until(begins + 8)
plan("north" if CONTROL else "nord")
run("apply", "desk/cup.toml")
for moment, host in ((14, "host-0"), (20, "host-1")):
    until(begins + moment)
    nodes[host].terminate()
    nodes[host].wait()
    start(host)
until(begins + 50)
rows = report("source", "--from", date(begins), "--to", date(begins + 28))
have, owed = got(sent, sinks[0].data + sinks[1].data, begins, begins + 28)
verdict(abs(sum(row["frames_played"] for row in rows.values()) - have) < 10 and all(row["unrecorded_seconds"] < 1 for row in rows.values()),
        f"the decoders got {have} of {owed} frames; the report has " +
        ", ".join(f"{site} {row['frames_played']} played and {row['unrecorded_seconds']} s unrecorded" for site, row in rows.items()))
