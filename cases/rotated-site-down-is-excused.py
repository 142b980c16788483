#!/usr/bin/env python3
"""oslo's key is rotated by the manual's recipe, and oslo plays on with the new one. Before the next match the source is restarted,
and oslo and rome are both down, as after a power cut. Both are in the plan, hold valid keys and have the right to the feed.
Right outcome: the wall, the metrics and `report --match` treat both alike, as sites that are owed the match and never came.
With the argument `control`, no key is rotated."""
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
feed = frames(clip(70))
begins = int(time.time()) + 30
ends = begins + 15
write(PLAN + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n'
      'rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }\n'
      'lima = { status.listen = 7084, feeds.final.outputs = "udp://127.0.0.1:6002" }\n'
      f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n')
run("plan", "desk/cup.toml")
install("source", "relay", "oslo", "rome", "lima")
start("source", "relay", "oslo", "rome", "lima")
sinks, sent = [Sink(6000 + n) for n in range(3)], encode(feed)
until(begins - 24)
if not CONTROL:
    os.remove("desk/hosts/oslo/node.key")
run("plan", "desk/cup.toml")
install("oslo")
run("reload", file("oslo"))
code, said = run("apply", "desk/cup.toml")
until(begins - 16)
if code != 0 or got(sent, sinks[0].data, begins - 20, begins - 18)[0] < 50:
    verdict(False, "could not judge: oslo did not play after the rotation; " + said)
for host in ("oslo", "rome", "source"):
    nodes[host].terminate()
    nodes[host].wait()
start("source")
until(begins + 10)
wall = json.loads(run("status", file("source"), "--json")[1])
states = {site["name"]: site["state"] for site in wall["sites"]}
metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:7080/metrics").read().decode()
down = [site for site in ("oslo", "rome") if re.search(f'lockstep_site_up{{[^}}]*site="{site}"[^}}]*}} 0', metrics)]
until(ends + 23)
rows = report("source", "--match", "semi")
lacks = {site: rows[site]["unrecorded_seconds"] if site in rows else None for site in ("oslo", "rome")}
verdict(states["oslo"] == states["rome"] and len(down) == 2 and (lacks["oslo"] or 0) > 13,
        f"the wall has {states} and says {wall['headline']!r}; the metrics have {down} as down; unrecorded seconds of 15: {lacks}")
