#!/usr/bin/env python3
"""The owner takes the operator anna out of the plan, and runs `lockstep apply` with the admitting key. One host's key file is no longer in hosts/,
since it was moved to that host. Right outcome: `apply` fails, or anna's key no longer works.
With the argument `bob`, the other operator applies that plan. With `control`, the owner does, with all key files in place."""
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


BOB = "bob" in sys.argv
feed = frames(clip(30))
both = 'operators = ["anna", "bob"]'
write(plan(top=both))
run("plan", "desk/cup.toml")
for person in ("anna", "bob"):
    write(plan(top=both, port=6002) if person == "anna" else plan(top='operators = ["bob"]'), person)
    for name in ("cup.admitted", person + ".operator-key"):
        shutil.copy("desk/" + name, person)
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001), Sink(6002)), encode(feed, 5000)
time.sleep(8)
if not CONTROL and not BOB:
    os.remove("desk/hosts/oslo/node.key")
write(plan(top='operators = ["bob"]'))
folder = "bob" if BOB else "desk"
code, said = run("apply", folder + "/cup.toml")
check = run("apply", folder + "/cup.toml", "--check")[1]
time.sleep(3)
hers = run("apply", "anna/cup.toml", "--force")[0]
time.sleep(3)
stolen = gets(2, sinks[2])[0]
verdict(stolen == 0 or code != 0, f"apply ended with {code} and said {said.splitlines()[1:]}, and --check {check.splitlines()[0]!r}; anna's apply then "
                                  f"ended with {hers}, and her port got {stolen} bytes in 2 s")
