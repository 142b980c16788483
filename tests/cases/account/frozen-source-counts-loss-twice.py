#!/usr/bin/env python3
"""The only source is paused in the break between two matches, and goes on just after the second. The encoder runs for that match alone.
Right outcome: a site is reported to have missed no more frames than the encoder made.
With the argument `control`, the source is stopped and started instead."""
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
feed = frames(clip(60))
first = int(time.time()) + 10
begins, ends = first + 25, first + 40
write(PLAN + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n'
      'rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }\n'
      f'[matches.early]\nfeeds = ["final"]\nfrom = {date(first)}\nuntil = {date(first + 6)}\n'
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n'
      '[[rights]]\nto = ["oslo"]\nmatches = ["early", "semi"]\n[[rights]]\nto = ["rome"]\nfeeds = ["final"]\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo", "rome")
start("source", "relay", "oslo", "rome")
sinks = Sink(6000), Sink(6001)
encode(feed[:17 * FPS])
until(begins - 10)
nodes["source"].send_signal(signal.SIGTERM if CONTROL else signal.SIGSTOP)
until(begins - 3)
encode([(t - 32, data) for t, data in feed[32 * FPS:51 * FPS]])
until(ends + 3)
start("source") if CONTROL else nodes["source"].send_signal(signal.SIGCONT)
until(ends + 27)
row = report("source", "--from", date(first), "--to", date(ends + 3))["rome"]
verdict(row["frames_missed"] <= 19 * FPS + 30, f"the encoder made {19 * FPS} frames while the source was away; rome is reported to have missed {row['frames_missed']}")
