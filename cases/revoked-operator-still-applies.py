#!/usr/bin/env python3
"""The key of the operator anna is stolen. The owner revokes it as security.md says, with `lockstep keys revoke cup.admitting-key anna` and
`lockstep revoke`. Right outcome: either command fails, or her key can no longer apply a plan that aims the feed at another port.
With the argument `control`, she is taken out of the plan instead."""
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


feed = frames(clip(30))
write(plan(top='operators = ["anna"]'))
run("plan", "desk/cup.toml")
write(plan(top='operators = ["anna"]', port=6002), "anna")
for name in ("cup.admitted", "anna.operator-key"):
    shutil.copy("desk/" + name, "anna")
install(*HOSTS)
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001), Sink(6002)), encode(feed, 5000)
time.sleep(8)
if CONTROL:
    write(plan())
    answers = [run("apply", "desk/cup.toml")]
else:
    answers = [run("keys", "revoke", "desk/cup.admitting-key", "anna"), run("revoke", file("source"), "anna.revocation")]
time.sleep(3)
code, said = run("apply", "anna/cup.toml", "--force")
time.sleep(3)
stolen = gets(2, sinks[2])[0]
verdict(stolen == 0 or any(code for code, _ in answers),
        f"the owner was told {answers[-1][1].splitlines()[0]!r}; anna's apply then ended with {code}, and her port got {stolen} bytes in 2 s")
