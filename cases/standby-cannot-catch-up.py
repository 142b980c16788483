#!/usr/bin/env python3
"""The standby is down for 35 s. Meanwhile oslo is frozen for 3 s, and later the leader is restarted. Right outcome: once the standby is back,
it catches up from the leader, which has it all on disk, and its report has oslo's missed frames.
With the argument `control`, the leader is not restarted."""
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


feed = frames(clip(80))
write(plan().replace('["source"]', '["source", "spare"]').replace(
    "[relays]", 'spare = { address = "127.0.0.1:7003", status.listen = 7084, feeds.final.input = "udp://127.0.0.1:5001" }\n[relays]'))
run("plan", "desk/cup.toml")
install("spare", *HOSTS)
start("spare", *HOSTS)
sinks, sent = (Sink(6000), Sink(6001)), encode(feed, 5000, 5001)
time.sleep(12)
stop("spare")
time.sleep(4)
nodes["oslo"].send_signal(signal.SIGSTOP)
time.sleep(3)
nodes["oslo"].send_signal(signal.SIGCONT)
time.sleep(23)
if not CONTROL:
    stop("source")
    start("source")
time.sleep(5)
start("spare")
time.sleep(30)
leader, spare = (json.loads(sh(f"'{BIN}' report {file(host)} --site oslo --json 2>/dev/null"))["sites"][0] for host in ("source", "spare"))
verdict(leader["frames_missed"] > 60 and spare["frames_missed"] >= leader["frames_missed"] - 2,
        f"30 s after its return, the standby's report gives oslo {spare['frames_missed']} missed and {spare['unrecorded_seconds']} s unrecorded; "
        f"the leader's, {leader['frames_missed']} and {leader['unrecorded_seconds']} s")
