#!/usr/bin/env python3
"""A plan has three relays. One dies, and the wall turns amber. The source is then restarted, and the relay is still dead.
Right outcome: the wall and the metrics still have the planned relay as down (`absent`: "planned, and never heard").
With the argument `control`, the source is not restarted."""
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
feed = frames(clip(50))
more = "".join(f'relay-{n} = {{ address = "127.0.0.1:700{n}", status.listen = 709{n} }}\n' for n in (2, 3))
write(PLAN.replace("[edges]", more + "[edges]") + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n'
      'rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }\n')
HOSTS = "source", "relay", "relay-2", "relay-3", "oslo", "rome"
run("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed)


def look():
    wall = json.loads(run("status", file("source"), "--json")[1])
    metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:7080/metrics").read().decode()
    return ({node["name"]: node["state"] for node in wall["nodes"]}.get("relay-3"), any("relay-3" in alarm["text"] for alarm in wall["alarms"]),
            bool(re.search('lockstep_site_up{[^}]*site="relay-3"[^}]*} 0', metrics)))


time.sleep(9)
nodes["relay-3"].kill()
time.sleep(12)
before = look()
if not CONTROL:
    nodes["source"].terminate()
    nodes["source"].wait()
    start("source")
time.sleep(22)
after = look()
verdict(after[1] and after[2], f"relay-3's state, alarm and metric of being down were {before}, and are now {after}")
