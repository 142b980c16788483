#!/usr/bin/env python3
"""Checks the lab's `download` against the kernel's CUBIC through a real queue.

    unshare -n bench/busy-line/kernel.py MBPS QUEUE_MS SECONDS [BUILD FEED.ts]

Three namespaces: this one holds the servers, `isp` is 20 ms away, and `site` is behind a tbf queue.
With BUILD, Lockstep runs too: an edge beside the servers, and one at the site.
"""

import collections
import ctypes
import fcntl
import os
import select
import socket
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable

ONE_WAY = 0.020
SITE = "10.9.2.2"
LIBC = ctypes.CDLL(None)
CLONE_NEWNET = 0x40000000
SO_TIMESTAMPNS = 35


def sh(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.DEVNULL)


def new_namespace() -> int:
    assert LIBC.unshare(CLONE_NEWNET) == 0
    sh("ip link set lo up")
    return os.open("/proc/self/ns/net", os.O_RDONLY)


def enter(namespace: int) -> None:
    assert LIBC.setns(namespace, CLONE_NEWNET) == 0


def tun(address: str) -> int:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, 0x400454CA, struct.pack("16sH", b"far", 0x1001))
    sh(f"ip address add {address} dev far; ip link set far up qlen 5000; ip route add default dev far")
    return device


def fork(work: Callable[[], None]) -> int:
    if (pid := os.fork()) == 0:
        try:
            work()
        finally:
            os._exit(0)
    return pid


def delay(one: int, other: int) -> None:
    held: collections.deque[tuple[float, int, bytes]] = collections.deque()
    while True:
        wait = max(held[0][0] - time.time(), 0) if held else None
        for ready in select.select([one, other], [], [], wait)[0]:
            held.append((time.time() + ONE_WAY, one + other - ready, os.read(ready, 2000)))
        while held and held[0][0] <= time.time():
            os.write(*held.popleft()[1:])


def udp(port: int) -> socket.socket:
    opened = socket.socket(type=socket.SOCK_DGRAM)
    opened.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    opened.setsockopt(socket.SOL_SOCKET, 33, 1 << 24)
    opened.bind(("", port))
    return opened


def receive(opened: socket.socket) -> tuple[bytes, float]:
    data, control, _, _ = opened.recvmsg(2000, 64)
    seconds, nanoseconds = struct.unpack("qq", control[0][2])
    return data, seconds + nanoseconds / 1e9


def probe() -> None:
    sender = socket.socket(type=socket.SOCK_DGRAM)
    while True:
        sender.sendto(struct.pack("d", time.time()), (SITE, 9000))
        time.sleep(0.05)


def send_bulk() -> None:
    sender = socket.socket()
    sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    time.sleep(10)
    sender.connect((SITE, 9001))
    while True:
        sender.sendall(bytes(1 << 16))


def quantiles(values: list[float], shares: list[float]) -> str:
    return " / ".join(f"{sorted(values)[int(s * (len(values) - 1))] * 1e3:.1f}" for s in shares)


def main() -> None:
    mbps, queue_ms, seconds = map(float, sys.argv[1:4])
    core = new_namespace()
    near = tun("10.9.0.1")
    site = new_namespace()
    probes, busy_edge, listener = udp(9000), udp(6001), socket.create_server(("", 9001))
    new_namespace()
    far = tun("10.9.1.1")
    tbf = f"root tbf rate {mbps}mbit burst 3100 limit {int(mbps * 125 * queue_ms)}"
    sh(f"""ip link add name line gso_max_segs 1 type veth peer name up0 gso_max_segs 1 \
             netns /proc/{os.getpid()}/fd/{site}
           ip address add 10.9.2.1/24 dev line; ip link set line up; tc qdisc add dev line {tbf}
           echo 1 > /proc/sys/net/ipv4/ip_forward""")
    enter(site)
    sh(f"ip address add {SITE}/24 dev up0; ip link set up0 up; ip route add default via 10.9.2.1")
    enter(core)
    clear_edge = udp(6000)
    forks = [fork(lambda: delay(near, far)), fork(probe), fork(send_bulk)]
    os.setpriority(os.PRIO_PROCESS, forks[0], -15)
    programs: list[subprocess.Popen[bytes]] = []
    folder = tempfile.TemporaryDirectory()
    if len(sys.argv) > 4:
        build, feed = sys.argv[4:6]
        sh(f"""cd {folder.name}
               printf 'latency_ms=1200\\nsource={{region="a"}}\\n' > s
               printf 'region=[{{name="a",relays=1,edges=1}},{{name="b",relays=0,edges=1}}]' >> s
               printf '%s 10.9.0.1\\n' source a-relay-0 a-edge-0 > h; echo b-edge-0 {SITE} >> h
               {build}/lockstep-lab deploy s --hosts h --out .; sed -i s/:6000/:6001/ b-edge-0.toml""")
        for name in ["b-edge-0", "source", "a-relay-0", "a-edge-0"]:
            enter(site if name == "b-edge-0" else core)
            words = [f"{build}/lockstep", "run", f"{folder.name}/{name}.toml"]
            programs.append(subprocess.Popen(words, stderr=subprocess.DEVNULL))
        play = f"ffmpeg -nostdin -v error -re -stream_loop -1 -i {feed} -c copy -f mpegts"
        programs.append(subprocess.Popen([*play.split(), "udp://127.0.0.1:5000?pkt_size=1316"]))

    begin = time.time() + 10
    waits: list[float] = []
    frames: list[dict[bytes, float]] = [{}, {}]
    downloaded = 0
    sockets = [probes, clear_edge, busy_edge, listener]
    try:
        while time.time() < begin + seconds:
            for ready in select.select(sockets, [], [], 1)[0]:
                if ready is listener:
                    sockets.append(listener.accept()[0])
                elif ready.type == socket.SOCK_STREAM:
                    downloaded += len(ready.recv(1 << 20))
                elif ready is probes:
                    data, when = receive(probes)
                    if when > begin + 10:
                        waits.append(when - struct.unpack("d", data)[0] - ONE_WAY)
                else:
                    data, when = receive(ready)
                    if when > begin and data[1:3] == b"\x41\x00":
                        frames[ready is busy_edge][data[:188]] = when
    finally:
        for pid in forks + [program.pid for program in programs]:
            os.kill(pid, 9)
    print(f"{downloaded * 8 / 1e6 / seconds:.1f} Mbps; queue", quantiles(waits, [0.05, 0.5, 0.95]))
    if programs:
        skews = [abs(when - frames[0][key]) for key, when in frames[1].items() if key in frames[0]]
        print(f"{len(skews)} of {len(frames[0])} frames; skew", quantiles(skews, [0.5, 0.99, 1]))


main()
