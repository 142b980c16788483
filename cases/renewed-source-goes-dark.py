#!/usr/bin/env python3
"""A set's keys were made almost a year ago, and end in 30 s. The operator renews them in time with `lockstep apply`, which says that all
is in force. Right outcome: the sites play on when the old keys end.
With the argument `revoke`, the keys are young, and the source's is renewed by a second feed. Six seconds later its old key is revoked with
`--keep`, as security.md and `plan` advise. With `control`, the source is also restarted after the renewal."""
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


def gets(seconds, *sinks):
    """The bytes that each decoder gets in this time."""
    before = [len(sink.data) for sink in sinks]
    time.sleep(seconds)
    return [len(sink.data) - had for sink, had in zip(sinks, before)]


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


REVOKE = "revoke" in sys.argv
feed = frames(clip(70))
write(plan())
ends = time.time() + (20 if REVOKE else 30)
sp.run(["faketime", "-f", "-0" if REVOKE else f"-{365 * 86400 - 30}", BIN, "plan", "desk/cup.toml"], check=True, stdout=sp.DEVNULL,
       env={**os.environ, "DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"})
install(*HOSTS)
start(*HOSTS)
oslo, sent = Sink(6000), encode(feed, 5000)
time.sleep(10)
if REVOKE:
    write(plan(tail='[feeds.studio]\nsources = ["source"]\ninput = "udp://127.0.0.1:5010"'))
code, said = run("apply", "desk/cup.toml")
if code or "In force" not in said or not gets(2, oslo)[0]:
    verdict(False, f"could not judge: {said!r}")
if CONTROL:
    stop("source")
    start("source")
time.sleep(ends - time.time())
if REVOKE:
    run("keys", "revoke", "desk/cup.admitting-key", "source", "--keep", "desk/hosts/source/node.key")
    run("revoke", file("relay"), "source.revocation")
time.sleep(32)
lost = lacks(sent, oslo, ends - 2, ends + 30)
run("status", file("source"))
verdict(lost <= 6, f"oslo lacks {lost} of the {32 * FPS} frames from 2 s before the source's old key "
                   f"{'was revoked' if REVOKE else 'ended'}, and got {gets(2, oslo)[0]} bytes in the last 2 s")
