#!/usr/bin/env python3
"""What a hub's takers cost it, beside srt-live-transmit, in real processes on loopback.

Each receiver is srt-live-transmit with a passphrase, and its bytes are summed. It prints one line of JSON,
with percents of a core. `--gateways` serves the receivers by one srt-live-transmit each, from the hub's UDP outputs.

    bench/hub.py 8 --takers 200 --receivers 200
    bench/hub.py 8 --receivers 50 --gateways
"""

import argparse
import collections
import json
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from tests.rig.loopback import desk
from tests.rig.loopback.clips import clip, filled
from tests.rig.loopback.sandbox import spawn
from tests.rig.threads import comes_about

SECRET = "passphrase=0123456789abcdef"


def time_by_thread(processes: list[int]) -> collections.Counter[str]:
    """Nanoseconds on a processor, by the threads' names."""
    used: collections.Counter[str] = collections.Counter()
    for process in processes:
        for task in Path(f"/proc/{process}/task").iterdir():
            name = (task / "comm").read_text().strip().rstrip("0123456789")
            used[name] += int((task / "schedstat").read_text().split()[0])
    return used


def plan(given: argparse.Namespace) -> str:
    outputs = [f"udp://127.0.0.1:{6000 + n}" for n in range(given.receivers * given.gateways)]
    text = 'name = "cup"\n[sources]\nsource = { address = "127.0.0.1:7000", status.check_content = false }\n'
    text += f'[edges]\nhub = {{ address = "127.0.0.1", feeds.f0.outputs = {json.dumps(outputs)} }}\n[feeds]\n'
    text += 'f0 = { sources = "source", input = "clip.ts?loop=1" }\n'
    text += "".join(f'f{n} = {{ sources = "source", input = "udp://127.0.0.1:{5000 + n}" }}\n' for n in range(1, given.feeds))
    text += '[[rights]]\nfeeds = "f0"\nto = "*"\n[takers]\n'
    own = f'via = "hub", latency = "{given.latency} ms", passphrase = "{SECRET.split("=")[1]}"'
    return text + "".join(f"t{n} = {{ {own} }}\n" for n in range(0 if given.gateways else given.takers))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("mbps", type=int)
    parser.add_argument("--takers", type=int, default=200)
    parser.add_argument("--receivers", type=int, default=200)
    parser.add_argument("--feeds", type=int, default=1, help="all but one are idle")
    parser.add_argument("--latency", type=int, default=120, help="SRT's, in ms")
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--gateways", action="store_true")
    given = parser.parse_args()

    video = f"-vf noise=alls=60:allf=t -c:v libx264 -preset ultrafast -g 50 -b:v {given.mbps * 700}k -maxrate {given.mbps * 700}k -bufsize {given.mbps * 200}k"
    desk.deploy(plan(given))
    Path("hosts/source/clip.ts").write_bytes(filled(clip(4, video, f"-muxrate {given.mbps}M -omit_video_pes_length 0", rate=50)))
    desk.start("hub")
    servers = [desk.nodes["hub"].pid] if not given.gateways else []
    receivers, sums = [], []
    for n in range(given.receivers):
        url = f"srt://127.0.0.1:9000?streamid=t{n}/f0&{SECRET}"
        if given.gateways:
            url = f"srt://127.0.0.1:{9001 + n}?latency={given.latency}&{SECRET}"
            servers.append(spawn(["srt-live-transmit", "-q", f"udp://127.0.0.1:{6000 + n}?rcvbuf=4000000", url + "&mode=listener"]).pid)
        receivers.append(spawn(["srt-live-transmit", "-q", url, "file://con"], stdout=subprocess.PIPE))
        sums.append(spawn(["cksum"], stdin=receivers[-1].stdout, stdout=subprocess.PIPE))
    comes_about(lambda: sum("sending to" in line["message"] for line in desk.log("hub", "output_open")) >= given.receivers, 20)
    time.sleep(2)
    desk.start("source")
    comes_about(lambda: desk.log("hub", "playing"), 30)
    time.sleep(3)
    before, began = time_by_thread(servers), time.time()
    time.sleep(given.seconds)
    used, took = time_by_thread(servers) - before, time.time() - began
    threads = sum(len(list(Path(f"/proc/{pid}/task").iterdir())) for pid in servers)
    memory = sum(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in servers) * 4096
    desk.kill("source")
    time.sleep(4)
    for receiver in receivers:
        receiver.terminate()
    got = [tuple(map(int, one.communicate()[0].split())) for one in sums]
    most = max(got, key=lambda one: one[1], default=(0, 0))
    percent = {name: round(ns / took / 1e7, 1) for name, ns in used.most_common(5)}
    total = sum(used.values()) / took / 1e7
    print(json.dumps({**vars(given), "percent": round(total, 1), "for_each": round(total / max(given.receivers, 1), 2),
                      "by_thread": percent, "threads": threads, "memory_mb": memory >> 20, "most_mb": most[1] >> 20,
                      "receivers_with_less": sum(one != most for one in got),
                      "least_share": round(min((one[1] for one in got), default=1) / max(most[1], 1), 5),
                      "gaps": len(desk.log("hub", "gap", "output_gap"))}))


main()
