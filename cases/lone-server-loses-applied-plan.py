#!/usr/bin/env python3
"""A small set has one source, two edges and no relay. An applied plan moves the source's input. The source then loses its state folder, and restarts.
Right outcome: an applied plan outlasts a lost disk, so the sites play again.
With the argument `control`, the set has a relay."""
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
text = (PLAN if CONTROL else re.sub(r"\[relays\]\n.*\n", "", PLAN)) + (
    'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n'
    'rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }\n')
write(text)
run("plan", "desk/cup.toml")
hosts = os.listdir("desk/hosts")
install(*hosts)
start(*hosts)
time.sleep(4)
write(text.replace(":5000", ":5001"))
code, said = run("apply", "desk/cup.toml")
sink, sent = Sink(6000), encode(feed, 5001)
time.sleep(9)
if code != 0 or not sink.data:
    verdict(False, "could not judge: " + said)
nodes["source"].kill()
nodes["source"].wait()
shutil.rmtree("hosts/source/node.state")
start("source")
begins = time.time() + 10
until(begins + 7)
have, owed = got(sent, sink.data, begins, begins + 5)
verdict(have > owed - 10, f"10 s after the restart oslo got {have} of {owed} frames; apply --check says {run('apply', 'desk/cup.toml', '--check')[1].splitlines()[-1]!r}")
