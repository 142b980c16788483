#!/usr/bin/env python3
"""The wall at one source also shows another's feed, by `status.others`. That other source dies between matches. Its feed's match then begins.
Right outcome: the wall is red, since the source does not answer and viewers can see it.
With the argument `control`, the source dies after the match has begun."""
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
feed = frames(clip(35))
begins = int(time.time()) + 14
write(PLAN.replace("7080 }", '7080, status.others = ["127.0.0.1:7090"] }\nsecond = { address = "127.0.0.1:7010", status.listen = 7090 }')
      + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000", feeds.other.outputs = "udp://127.0.0.1:6001" }\n'
      '[feeds.other]\nsources = ["second"]\ninput = "udp://127.0.0.1:5001"\n'
      f'[matches.semi]\nfeeds = ["other"]\nfrom = {date(begins)}\nuntil = {date(begins + 600)}\n')
run("plan", "desk/cup.toml")
install("source", "second", "relay", "oslo")
start("source", "second", "relay", "oslo")
sinks, sent = (Sink(6000), Sink(6001)), encode(feed)
until(begins + (3 if CONTROL else -4))
nodes["second"].kill()
until(begins + 12)
wall = json.loads(run("status", file("source"), "--feeds", "--json")[1])
other = next(one for one in wall["feeds"] if one["feed"] == "other")
verdict(other["severity"] == "error", f"12 s into the match the wall says {wall['headline']!r} ({wall['severity']}), and of the feed {other['headline']!r} ({other['severity']})")
