#!/usr/bin/env python3
"""While oslo is down, the owner applies a plan that moves its decoder. The operator anna then applies the same plan with one more right.
oslo returns, and plays to the new address. Later anna's laptop is lost, so her key is revoked by hand, as docs/security.md says.
Right outcome: only what anna applied ends. oslo keeps the owner's settings, which she never changed.
With the argument `control`, oslo runs during the owner's apply."""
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
def plan(port, holders):
    write('operators = ["anna"]\n' + PLAN + f'oslo = {{ status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:{port}" }}\n'
          f'rome = {{ status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }}\n[[rights]]\nfeeds = ["final"]\nto = {json.dumps(holders)}\n')


def plays(seconds):
    begins = time.time() + seconds
    until(begins + 4)
    return got(sent, sink.data, begins, begins + 2)


feed = frames(clip(70))
plan(6000, ["oslo"])
run("plan", "desk/cup.toml")
install("source", "relay", "oslo", "rome")
start("source", "relay", "rome", *["oslo"] * CONTROL)
sink, sent = Sink(6002), encode(feed)
time.sleep(6)
plan(6002, ["oslo"])
run("apply", "desk/cup.toml")
os.mkdir("anna")
plan(6002, ["oslo", "rome"])
for name in ("cup.toml", "cup.admitted", "anna.operator-key"):
    shutil.copy("desk/" + name, "anna")
code, said = run("apply", "anna/cup.toml")
if not CONTROL:
    start("oslo")
before = plays(5)
if code != 0 or before[0] < 50:
    verdict(False, "could not judge: " + said)
run("grant", "desk/cup.admitting-key", file("source"), "final", "rome")
run("keys", "revoke", "desk/cup.admitting-key", "anna")
code, said = run("revoke", file("source"), "anna.revocation")
have, owed = plays(18)
verdict(code == 0 and have > owed - 10, f"revoke ended with {code}; oslo's decoder got {before[0]} of {before[1]} frames before it, and {have} of {owed} after")
