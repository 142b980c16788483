#!/usr/bin/env python3
"""oslo has the right to two matches only. The only source is killed 4 s before the first ends, and is back 10 s before the second.
Right outcome: the break, in which the feed is off air and oslo has no right, is not charged to oslo as unrecorded.
With the argument `control`, the source is killed in the break."""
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
feed = frames(clip(65))
first = int(time.time()) + 10
ends, again = first + 12, first + 42
write(PLAN + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n'
      f'[matches.early]\nfeeds = ["final"]\nfrom = {date(first)}\nuntil = {date(ends)}\n'
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(again)}\nuntil = {date(again + 8)}\n'
      '[[rights]]\nto = ["oslo"]\nmatches = ["early", "semi"]\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo")
start("source", "relay", "oslo")
sink = Sink(6000)
encode([(t, data) for t, data in feed if t < 23 or 49 < t < 61])
until(ends + (8 if CONTROL else -4))
nodes["source"].kill()
until(again - 10)
start("source")
until(again + 32)
row = report("source", "--from", date(ends + 3), "--to", date(again - 6)).get("oslo", {"unrecorded_seconds": 0})
wall = json.loads(urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:7080/status.json").read())["sites"][0]
verdict(row["unrecorded_seconds"] < 1, f"of 21 s off air in which oslo had no right, {row['unrecorded_seconds']} s are unrecorded; the wall has {wall['unrecorded_seconds']} s in all")
