#!/usr/bin/env python3
"""A site has the right to a match, which lasts "until its last frame has played". Its decoder's output has `offset=800ms`.
Right outcome: the decoder gets every frame of the match.
With the argument `hls`, the site serves viewers, and a client fetches every listed segment at once. It must get every frame too.
With the argument `control`, the site has the right to the feed, with no end."""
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
HLS = "hls" in sys.argv[1:]
feed = frames(clip(45))
begins = int(time.time()) + 16
ends = begins + 12
end = 'viewers = { listen = "127.0.0.1:8080", open = true, threads = 1 }' if HLS else 'feeds.final.outputs = "udp://127.0.0.1:6000?offset=800ms"'
write(PLAN + f'oslo = {{ status.listen = 7082, {end} }}\n[matches.semi]\nfeeds = ["final"]\nfrom = {date(begins)}\nuntil = {date(ends)}\n'
      '[[rights]]\nto = ["oslo"]\n' + ('feeds = ["final"]\n' if CONTROL else 'matches = ["semi"]\n'))
run("plan", "desk/cup.toml")
install("source", "relay", "oslo")
start("source", "relay", "oslo")
sink, sent, segments = Sink(6000), encode(feed), {}
while time.time() < ends + 8:
    for name in (get("feeds/final/live.m3u8", 2) or b"").decode().split("\n") if HLS else ():
        if name and name[0] != "#" and not segments.get(name):
            segments[name] = get("feeds/final/" + name, 2) or b""
    time.sleep(0.1)
until(ends + 22)
data = b"".join(segments.values()) if HLS else bytes(sink.data)
# A segment may begin with tables of its own, so pictures are known by their first packet.
pictures = [(t, next(p for p in packets(frame) if pid(p) == 0x100)) for t, frame in list(sent)]
have, owed = got(pictures, data, ends - 6, ends)
row = report("source", "--match", "semi")["oslo"]
log = [json.loads(line) for line in open("oslo.log") if line.startswith("{")]
logged = sum(l["last"] - l["first"] + 1 for l in log if l["event"] in ("gap", "output_gap") and "joining" not in l.get("cause", ""))
verdict(owed - have <= logged, f"{'HLS segments hold' if HLS else 'the decoder got'} {have} of the match's last {owed} frames; {logged} are logged as gaps; "
        f"the report says missed {row['frames_missed']}, unrecorded {row['unrecorded_seconds']} s, availability {row['availability_percent']}%")
