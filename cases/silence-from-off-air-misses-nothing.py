#!/usr/bin/env python3
"""rome has the feed at all times, and the encoder never stops. The only source is killed 8 s before a match of 35 s, and is back 18 s into it.
Right outcome: the frames that rome's decoder lacks in the match are missed or unrecorded in `report --match`.
With the argument `control`, the source is killed 2 s after kick-off."""
import sys
sys.dont_write_bytecode = True
from rig import *
CONTROL, FPS, nodes = sys.argv[1:2] == ["control"], 30, {}


def run(*words):
    """Returns a command's exit code and what it printed."""
    done = sp.run([BIN, *words], stdin=sp.DEVNULL, stdout=sp.PIPE, stderr=sp.STDOUT, text=True, timeout=40)
    if VERBOSE:
        print("$", *words, f"-> {done.returncode}\n{done.stdout[:1800]}", end="", flush=True)
    return done.returncode, done.stdout


def write(text, folder="desk"):
    os.makedirs(folder, exist_ok=True)
    open(folder + "/cup.toml", "w").write(text)


def file(host):
    return f"hosts/{host}/node.toml"


def install(*hosts):
    for host in hosts:
        shutil.copytree("desk/hosts/" + host, "hosts/" + host, dirs_exist_ok=True)


def start(*hosts):
    for host in hosts:
        nodes[host] = spawn([BIN, "run", file(host)], stderr=open(host + ".log", "a"))


def encode(feed, *ports):
    """Returns the list that the frames are noted in as they are sent."""
    sends, sent, zero = [udp(port) for port in ports], [], time.time()

    def go():
        for t, data in feed:
            time.sleep(max(0, zero + t - time.time()))
            sent.extend(play([(t, data)], lambda part: [send(part) for send in sends]))
    threading.Thread(target=go, daemon=True).start()
    return sent


def lacks(sent, sink, since, until):
    """How many of the frames that were sent in this time the decoder did not get."""
    data = bytes(sink.data)
    return sum(since <= t < until and frame not in data for t, frame in list(sent))


def date(moment):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(moment))


PLAN = """name = "cup"
%(top)s
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7082 %(oslo)s }
rome = { feeds.final.outputs = "udp://127.0.0.1:%(port)s", status.listen = 7083 %(rome)s }
%(tail)s
"""
HOSTS = "source", "relay", "oslo", "rome"


def plan(**parts):
    return PLAN % {"top": "", "oslo": "", "rome": "", "port": 6001, "tail": "", **parts}


feed = frames(clip(65))
begins = int(time.time()) + 18
write(plan(tail=f"""[matches.semi]
feeds = ["final"]
from = {date(begins)}
until = {date(begins + 35)}
[[rights]]
matches = ["semi"]
to = ["oslo"]
[[rights]]
feeds = ["final"]
to = ["rome"]"""))
run("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
oslo, rome, sent = Sink(6000), Sink(6001), encode(feed, 5000)
time.sleep(begins + (2 if CONTROL else -8) - time.time())
nodes["source"].kill()
time.sleep(begins + 18 - time.time())
start("source")
time.sleep(begins + 35 + 25 - time.time())
report = json.loads(sh(f"'{BIN}' report {file('source')} --match semi --json"))
row = report["sites"][1]
lacking = lacks(sent, rome, begins, begins + 35)
verdict(abs(lacking - row["frames_missed"] - row["unrecorded_seconds"] * FPS) < 75,
        f"rome's decoder lacks {lacking} frames; the {report['record']} report says missed {row['frames_missed']} {row['missed_by_cause']}, "
        f"unrecorded {row['unrecorded_seconds']} s, no input {row['no_input_seconds']} s")
