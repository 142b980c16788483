#!/usr/bin/env python3
"""A feed plays across midnight. rome's edge dies just before it, and is back 20 s after. The old day is then removed whole, as the manual allows.
(A restart of the source stands in for its hourly list of sites.) Right outcome: the report of the new day still has rome's 20 s as unrecorded.
With the argument `control`, the old day is kept."""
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


feed = frames(clip(62))
midnight = (int(time.time()) // 86400 + 1) * 86400
zero = int(time.time()) + 16
library = sh("faketime -f +0 printenv LD_PRELOAD").decode().strip()
os.environ.update(LD_PRELOAD=library, FAKETIME=f"+{midnight - zero}", DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1")
write(plan())
run("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed, 5000)
time.sleep(zero - 2 - time.time())
nodes["rome"].kill()
time.sleep(zero + 20 - time.time())
start("rome")
time.sleep(zero + 36 - time.time())
stop("source")
start("source")
time.sleep(zero + 58 - time.time())
stop("source")
folder = "hosts/source/node.state/as-run/"
for name in os.listdir(folder):
    if name.startswith(date(midnight - 1)[:10]) and not CONTROL:
        os.remove(folder + name)
report = json.loads(sh(f"'{BIN}' report {file('source')} --from {date(midnight)} --to {date(midnight + 30)} --site rome --json"))
row, lost = report["sites"][0], lacks(sent, sinks[1], zero, zero + 30)
left_out = 30 - (row["frames_played"] + row["frames_missed"]) / FPS - row["unrecorded_seconds"]
verdict(abs(left_out) < 2, f"rome's decoder lacks {lost} of {30 * FPS} frames; the {report['record']} report says played {row['frames_played']}, missed "
        f"{row['frames_missed']}, unrecorded {row['unrecorded_seconds']} s, remarks {report['remarks']}, and leaves out {left_out:.1f} s")
