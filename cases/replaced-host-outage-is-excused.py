#!/usr/bin/env python3
"""oslo's only host dies on air. The operator deletes its key, and runs `plan` and `apply`, to shut the old machine out. The new one is up 15 s later.
oslo is in the plan and has the right all along. Right outcome: the wall is red meanwhile, and the report has the whole outage.
With the argument `control`, the new machine gets the old key."""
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
feed = frames(clip(75))
write(PLAN + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n'
      'rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo", "rome")
start("source", "relay", "oslo", "rome")
sinks, sent = (Sink(6000), Sink(6001)), encode(feed)
begins = int(time.time()) + 12
until(begins + 2)
nodes["oslo"].kill()
if not CONTROL:
    os.remove("desk/hosts/oslo/node.key")
run("plan", "desk/cup.toml")
run("apply", "desk/cup.toml")
until(begins + 25)
wall = json.loads(run("status", file("source"), "--json")[1])
shutil.rmtree("hosts/oslo")
install("oslo")
start("oslo")
until(begins + 54)
row = report("source", "--from", date(begins), "--to", date(begins + 32))["oslo"]
have, owed = got(sent, sinks[0].data, begins, begins + 32)
told = row["unrecorded_seconds"] + row["frames_missed"] / FPS + row["joining_seconds"]
verdict(wall["severity"] == "error" and told > (owed - have) / FPS - 2, f"oslo was dark for {(owed - have) / FPS:.1f} s, of which the report has {told:.1f} s; "
        f"the wall said {wall['headline']!r} ({wall['severity']})")
