#!/usr/bin/env python3
"""A set's keys end in 30 s, and `lockstep apply` renews them in time, and says that all is in force. (The source is restarted, to leave out
renewed-source-goes-dark.) After the old keys' end, rome loses its state folder and starts again.
Right outcome: what was applied "outlasts a lost disk", so rome plays. With the argument `control`, the state folder is kept.
With `old-key`, its key file is as it was installed, as under the package, where the node may not write it."""
import sys
sys.dont_write_bytecode = True
from desk import *
CONTROL, FPS = sys.argv[1:2] == ["control"], 30


def events(host, *names):
    lines = [json.loads(line) for line in open(host + ".log") if line.startswith("{") and line.endswith("\n")]
    return [line for line in lines if line["event"] in names or not names]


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


feed = frames(clip(65))
write(plan())
ends = time.time() + 30
sp.run(["faketime", "-f", f"-{365 * 86400 - 30}", BIN, "plan", "desk/cup.toml"], check=True, stdout=sp.DEVNULL,
       env={**os.environ, "DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"})
install(*HOSTS)
shutil.copy("hosts/rome/node.key", "installed.key")
start(*HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed, 5000)
time.sleep(8)
code, said = run("apply", "desk/cup.toml")
time.sleep(2)
stop("source")
start("source")
time.sleep(ends + 5 - time.time())
if code or not all(gets(1, *sinks)):
    verdict(False, f"could not judge: {said!r}")
stop("rome")
if not CONTROL:
    shutil.rmtree("hosts/rome/node.state")
if "old-key" in sys.argv[1:]:
    shutil.copy("installed.key", "hosts/rome/node.key")
start("rome")
time.sleep(20)
oslo, rome = gets(2, *sinks)
verdict(oslo > 0 and rome > 0, f"apply said {said.splitlines()[1:]}; 20 s after rome's start, in 2 s, oslo got {oslo} bytes and rome {rome}; "
                               f"its log: {[event['message'] for event in events('rome', 'refused_by_peer')][:1]}")
