#!/usr/bin/env python3
"""The plan gives the twin oslo-2 no `outputs` for the feed, as when a feed is added and one host's line is forgotten. `plan` has no warning.
oslo-1, the only host that feeds the decoder, is stopped for the last 10 s of a span of 15 s.
Right outcome: the site's `frames_played` is what the decoder got, since it counts only frames that "an output took".
With the argument `control`, oslo-2 has its output."""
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
feed = frames(clip(55))
second = ', feeds.final.outputs = "udp://127.0.0.1:6000"' if CONTROL else ""
write(PLAN + 'oslo-1 = { site = "oslo", status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6001" }\n'
      'oslo-2 = { site = "oslo", status.listen = 7083 %s }\n' % second)
code, said = run("plan", "desk/cup.toml")
if code != 0:
    verdict("oslo-2" in said and not CONTROL, f"plan refused it: {said.strip()}")
install("source", "relay", "oslo-1", "oslo-2")
start("source", "relay", "oslo-1", "oslo-2")
sinks, sent = (Sink(6000), Sink(6001)), encode(feed)
begins = int(time.time()) + 12
until(begins + 5)
nodes["oslo-1"].terminate()
until(begins + 15)
wall = json.loads(run("status", file("source"), "--json")[1])
until(begins + 37)
row = report("source", "--from", date(begins), "--to", date(begins + 15))["oslo"]
have, owed = got(sent, sinks[0].data + sinks[1].data, begins, begins + 15)
verdict(abs(row["frames_played"] - have) <= 5, f"the decoders got {have} of {owed} frames; the report says played {row['frames_played']}, "
        f"missed {row['frames_missed']}, unrecorded {row['unrecorded_seconds']} s; the wall said {wall['headline']!r}")
