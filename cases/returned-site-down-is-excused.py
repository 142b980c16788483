#!/usr/bin/env python3
"""An applied plan takes the feed `final` out of oslo's `takes`. oslo then dies. A later plan gives it the feed again, for a match.
Right outcome: the wall, the metrics and `report --match` have oslo as a site that is owed the match and is down.
With the argument `control`, oslo takes the feed all along."""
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
def plan(takes):
    outputs = ', feeds.final.outputs = "udp://127.0.0.1:6000"' if "final" in takes else ""
    write(PLAN + f'oslo = {{ status.listen = 7082, takes = {json.dumps(takes)} {outputs} }}\n'
          'rome = { status.listen = 7083, takes = ["final"], feeds.final.outputs = "udp://127.0.0.1:6001" }\n'
          '[feeds.other]\nsources = ["source"]\ninput = "udp://127.0.0.1:5001"\n'
          f'[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n')


feed = frames(clip(75))
begins = int(time.time()) + 36
ends = begins + 15
plan(["final"])
run("plan", "desk/cup.toml")
install("source", "relay", "oslo", "rome")
start("source", "relay", "oslo", "rome")
sinks, sent = [Sink(6000 + n) for n in range(2)], encode(feed)
until(begins - 28)
plan(["final"] if CONTROL else ["other"])
run("apply", "desk/cup.toml")
until(begins - 24)
nodes["oslo"].kill()
plan(["final"])
code, said = run("apply", "desk/cup.toml")
if code != 0:
    verdict(False, "could not judge: " + said)
until(begins + 10)
web = urllib.request.build_opener(urllib.request.ProxyHandler({}))
wall = json.load(web.open("http://127.0.0.1:7080/status.json?feed=final"))
state = {site["name"]: site["state"] for site in wall["sites"]}.get("oslo")
down = bool(re.search('lockstep_site_up{feed="final",site="oslo"[^}]*} 0', web.open("http://127.0.0.1:7080/metrics").read().decode()))
until(ends + 23)
lacks = report("source", "--match", "semi").get("oslo", {}).get("unrecorded_seconds")
verdict(wall["severity"] == "error" and down and (lacks or 0) > 13, f"the wall has oslo as {state!r} and says {wall['headline']!r} ({wall['severity']}); "
        f"the metrics have it as down: {down}; unrecorded seconds of 15: {lacks}")
