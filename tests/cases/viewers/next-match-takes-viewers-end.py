#!/usr/bin/env python3
"""A site has the right to two matches on one feed, 8 s apart. "After a match [viewers] have 30 s to play to its end."
A player is three segments of 2 s behind, and fetches each segment as it comes to it.
Right outcome: it gets the first match to its end.
With the argument `control`, the second match is a minute later."""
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
feed = frames(clip(60, "-c:v libx264 -preset ultrafast -g 60 -sc_threshold 0 -b:v 300k"))
begins = int(time.time()) + 12
ends = begins + 24
again = ends + (60 if CONTROL else 8)
write(PLAN + 'oslo = { status.listen = 7082, viewers = { listen = "127.0.0.1:8080", open = true, threads = 1 } }\n'
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n'
      f'[matches.next]\nfeeds = ["final"]\nfrom = {date(again)}\nuntil = {date(again + 600)}\n'
      '[[rights]]\nto = ["oslo"]\nmatches = ["semi", "next"]\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo")
start("source", "relay", "oslo")
sent, listed, segments = encode(feed), {}, {}
until(begins + 10)
while time.time() < ends + 10:
    for name in (get("feeds/final/live.m3u8", 2) or b"").decode().split("\n") if time.time() < ends + 2.7 else ():
        if name and name[0] != "#":
            listed.setdefault(name, time.time())
    for name, since in listed.items():
        if name not in segments and time.time() > since + 4:
            segments[name] = get("feeds/final/" + name, 2) or b""
    time.sleep(0.2)
pictures = [(t, next(p for p in packets(frame) if pid(p) == 0x100)) for t, frame in list(sent)]
have, owed = got(pictures, b"".join(segments.values()), ends - 8, ends)
verdict(owed - have < 5, f"the player got {have} of the match's last {owed} frames; {sum(not s for s in segments.values())} listed segments were refused")
