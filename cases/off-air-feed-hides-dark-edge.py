#!/usr/bin/env python3
"""An edge takes two feeds. `final` has a match now; `other` is between its matches, and so off air. The encoder of `final` then fails.
Right outcome: `/health` fails, since the edge's only feed on air is dark.
With the argument `control`, the edge has no right to `other`."""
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
feed = frames(clip(12))
now = int(time.time())
write(PLAN + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000", feeds.other.outputs = "udp://127.0.0.1:6001" }\n'
      '[feeds.other]\nsources = ["source"]\ninput = "udp://127.0.0.1:5001"\n'
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(now)}\nuntil = {date(now + 600)}\n'
      f'[matches.late]\nfeeds = ["other"]\nfrom = {date(now + 7200)}\nuntil = {date(now + 9000)}\n'
      f'[[rights]]\nto = ["oslo"]\nfeeds = {json.dumps(["final"] if CONTROL else ["final", "other"])}\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo")
start("source", "relay", "oslo")
sink = Sink(6000)
play(feed, udp())
time.sleep(5)
try:
    answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:7082/health")
except urllib.error.HTTPError as error:
    answer = error
verdict(len(sink.data) > 0 and answer.status == 503, f"4 s after the edge went dark, /health is {answer.status} {answer.read().decode().strip()}")
