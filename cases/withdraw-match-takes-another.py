#!/usr/bin/env python3
"""Two matches are played at the same time, and both include the feed `final` (as a shared studio feed would be). oslo has the right to both.
The operator withdraws one of them from oslo. Right outcome: oslo keeps the other match whole, or the command says that it would not and stops.
With the argument `control`, the other match ends a minute later."""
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


def gets(seconds, *sinks):
    """The bytes that each decoder gets in this time."""
    before = [len(sink.data) for sink in sinks]
    time.sleep(seconds)
    return [len(sink.data) - had for sink, had in zip(sinks, before)]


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


feed, now = frames(clip(25)), int(time.time())
write(plan(tail=f"""[feeds.pitch]
sources = ["source"]
input = "udp://127.0.0.1:5010"
[matches.a]
feeds = ["pitch", "final"]
from = {date(now)}
until = {date(now + 600)}
[matches.b]
feeds = ["final"]
from = {date(now)}
until = {date(now + (660 if CONTROL else 600))}
[[rights]]
matches = ["a", "b"]
to = ["oslo", "rome"]"""))
run("plan", "desk/cup.toml")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed, 5000)
time.sleep(9)
if not all(gets(1, *sinks)):
    verdict(False, "could not judge: the sites did not play")
code, said = run("withdraw", "desk/cup.admitting-key", file("source"), "a", "oslo")
time.sleep(4)
oslo = gets(2, *sinks)[0]
verdict(oslo > 0, f"withdrawing the match a ended with {code} and said {said[:45]!r}; 4 s later oslo got {oslo} bytes of the match b in 2 s")
