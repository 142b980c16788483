#!/usr/bin/env python3
"""The only source is stopped between two matches, and is back just after the second. oslo has the right to the matches, and rome to the
feed. Neither gets a frame of the second match, and "the feed is owed ... all through a --match".
Right outcome: `report --match` has the match's 15 s as missed or unrecorded at both.
With the argument `frozen`, the source is paused instead. With the argument `control`, it is back 3 s before the match ends."""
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
FROZEN = "frozen" in sys.argv[1:]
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
nodes["source"].send_signal(signal.SIGSTOP if FROZEN else signal.SIGTERM)
until(begins - 3)
encode([(t - 32, data) for t, data in feed[32 * FPS:51 * FPS]])
until(ends + (-3 if CONTROL else 3))
nodes["source"].send_signal(signal.SIGCONT) if FROZEN else start("source")
until(ends + 25)
rows = report("source", "--match", "semi")
told = {site: (row["frames_played"] + row["frames_missed"]) / FPS + row["unrecorded_seconds"] + row["joining_seconds"] + row["no_input_seconds"]
        for site, row in rows.items()}
verdict(len(told) == 2 and min(told.values()) > 13, "of the match's 15 s, " + "; ".join(
    f"{site} has {row['frames_played']} frames played, {row['frames_missed']} missed, {row['unrecorded_seconds']} s unrecorded and {row['joining_seconds']} s joining"
    for site, row in rows.items()))
