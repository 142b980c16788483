#!/usr/bin/env python3
"""A feed is between its matches, and so off air, while its encoder sends a slate. A site switches its host off for the night.
Right outcome: "A feed that is off air raises none, except of expiring keys".
With the argument `control`, the encoder stops too. It needs Debian's prometheus."""
import os
os.environ["ALERTS"] = os.path.abspath(os.environ.get("ALERTS", "packaging/alerts.yml"))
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
open("prometheus.yml", "w").write(json.dumps({
    "global": {"scrape_interval": "1s", "evaluation_interval": "1s"}, "rule_files": [os.environ["ALERTS"]],
    "scrape_configs": [{"job_name": "lockstep", "static_configs": [{"targets": ["127.0.0.1:7080"]}]}]}))
feed = frames(clip(10 if CONTROL else 85))
begins = int(time.time()) + 36000
write(PLAN + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n'
      'rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }\n'
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(begins + 7200)}\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo", "rome")
start("source", "relay", "oslo", "rome")
spawn(["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", "--web.listen-address=127.0.0.1:9090"])
sinks, sent = (Sink(6000), Sink(6001)), encode(feed)
time.sleep(15)
nodes["oslo"].terminate()
time.sleep(63)
alerts = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:9090/api/v1/alerts"))["data"]["alerts"]
firing = sorted(f"{one['labels']['alertname']} ({one['labels']['severity']})" for one in alerts if one["state"] == "firing")
verdict(not firing, f"ten hours before the feed's match, these alerts fire: {firing}")
