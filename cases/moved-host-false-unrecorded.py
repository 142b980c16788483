#!/usr/bin/env python3
"""The edge rome is moved into the site italy with `lockstep apply` and a quick restart. It plays all the time, but for that restart.
Right outcome: the report charges no site with more than a second or two as unrecorded.
With the argument `control`, rome is restarted and stays in its site."""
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


def stop(*hosts):
    for host in hosts:
        nodes[host].terminate()
        nodes[host].wait()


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


feed = frames(clip(50))
write(plan())
run("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed, 5000)
time.sleep(25)
write(plan(rome="" if CONTROL else ', site = "italy"'))
run("apply", "desk/cup.toml")
stop("rome")
start("rome")
time.sleep(26)
run("off-air", file("source"))
time.sleep(24)
rows = {row["site"]: row["unrecorded_seconds"] for row in json.loads(sh(f"'{BIN}' report {file('source')} --json"))["sites"]}
lost = lacks(sent, sinks[1], sent[0][0] + 10, time.time())
verdict(sum(rows.values()) < lost / FPS + 2, f"rome's decoder lacks {lost} frames; the report's unrecorded seconds are {rows}")
