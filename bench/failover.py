#!/usr/bin/env python3
"""Counts how often hls.js waits while the processes behind the example nginx fail.

Two sources, a relay and two edges run on this machine, with ffmpeg as the encoder and Chromium as
the viewer. Each failure is a SIGKILL and a restart. It prints one line of JSON for each run.

    bench/failover.py --runs 5 source edge-1 edge-2
"""

import argparse
import contextlib
import http.server
import os
import random
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TOKEN = "failover-0123456789abcdef"
NODES = ["source", "standby", "relay", "edge-1", "edge-2"]
NGINX_MAIN = """daemon off; master_process off; pid pid; events {}
http { client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t;
scgi_temp_path t; include example.conf; }"""


class Cluster(contextlib.ExitStack):
    """Everything is on one loopback address of its own, so that several can run at once."""

    def __init__(self, program: Path) -> None:
        super().__init__()
        self.program = program
        self.host = f"127.{random.randint(100, 200)}.{random.randint(0, 255)}.1"
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}

    def call(self, *words: str | Path) -> None:
        subprocess.run(words, cwd=self.folder, check=True, capture_output=True)

    def spawn(self, *words: str | Path, stdout: int = subprocess.DEVNULL) -> subprocess.Popen[bytes]:
        with (self.folder / "log").open("a") as log:
            process = subprocess.Popen(
                words, cwd=self.folder, stdin=subprocess.DEVNULL, stdout=stdout, stderr=log
            )
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def start(self, node: str) -> None:
        self.nodes[node] = self.spawn(self.program, "run", f"{node}.toml")

    def start_nodes(self) -> None:
        self.call(self.program, "keys", "new", "feed")
        for index, node in enumerate(NODES):
            role = "source" if node == "standby" else node.split("-")[0]
            self.call(self.program, "keys", "admit", "feed.admitting-key", role, node)
            servers = [f"{self.host}:{7000 + other}" for other in range(3) if other != index]
            text = f'key = "{node}.key"\nlisten = "{self.host}:{7000 + index}"\njoin = {servers}\n'
            if role == "source":
                text += f'input = "udp://{self.host}:{5000 + index}"\n'
                text += 'encoder_delay = "0 ms"\n'
                text += f"standby = {str(node == 'standby').lower()}\n"
            text += f'[status]\nlisten = "{self.host}:{7080 + index}"\n'
            if role == "edge":
                text += f'[viewers]\nlisten = "{self.host}:{8080 + index}"\ntokens = ["{TOKEN}"]\n'
                text += "threads = 1\n"
            path = self.folder / f"{node}.toml"
            path.write_text(text)
            path.chmod(0o600)
            self.start(node)

    def start_encoder(self, group: int, *ports: int) -> None:
        picture = "-re -f lavfi -i testsrc2=s=320x180:r=30 -f lavfi -i sine -threads 1"
        codecs = f"-c:v libx264 -preset ultrafast -g {group} -c:a aac -pes_payload_size 0"
        # Two runs of one command would give the same bytes.
        codecs += f" -b:v {random.randint(400, 800)}k -output_ts_offset {random.randint(0, 9999)}"
        words = f"ffmpeg -v error {picture} {codecs} -flush_packets 1 -f mpegts -".split()
        encoder = self.spawn(*words, stdout=subprocess.PIPE)

        def copy_to_ports() -> None:
            assert encoder.stdout
            with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
                while datagram := os.read(encoder.stdout.fileno(), 7 * 188):
                    for port in ports:
                        sender.sendto(datagram, (self.host, port))

        threading.Thread(target=copy_to_ports).start()

    def start_nginx(self) -> None:
        example = (ROOT / "examples/nginx.conf").read_text()
        for shipped, here in {
            "192.0.2.11:8080": f"{self.host}:8083",
            "192.0.2.12:8080": f"{self.host}:8084",
            "listen 443": f"listen {self.host}:8443",
            "/var/cache": str(self.folder),
            "/etc/ssl/lockstep": str(self.folder),
        }.items():
            example = example.replace(shipped, here)
        (self.folder / "example.conf").write_text(example)
        (self.folder / "nginx.conf").write_text(NGINX_MAIN)
        request = "req -x509 -nodes -subj /CN=test -keyout key.pem -out certificate.pem"
        self.call("openssl", *request.split())
        self.spawn("/usr/sbin/nginx", "-p", self.folder, "-c", "nginx.conf", "-e", "stderr")

    def serve_page(self, playing: threading.Event) -> str:
        """The player needs a page to live in, and asks for /playing when it has begun."""

        class Page(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                if self.path == "/playing":
                    playing.set()
                self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Type: text/html\r\n\r\n<body>")

        server = self.enter_context(http.server.ThreadingHTTPServer((self.host, 8000), Page))
        threading.Thread(target=server.serve_forever).start()
        self.callback(server.shutdown)
        return f"http://{self.host}:8000/"


def run(options: argparse.Namespace) -> None:
    with Cluster(options.program.resolve()) as cluster:
        cluster.start_nodes()
        cluster.start_nginx()
        time.sleep(3)
        for ports in [[5000], [5001]] if options.two_encoders else [[5000, 5001]]:
            cluster.start_encoder(options.group, *ports)
        time.sleep(6 + options.group / 10)

        playing = threading.Event()
        url = f"https://{cluster.host}:8443/{TOKEN}/live.m3u8"
        seconds = str(options.apart * len(options.failing) + 6)
        words = ["node", str(ROOT / "web/test/players.js"), cluster.serve_page(playing), url, seconds]
        with subprocess.Popen(words):
            playing.wait(30)
            time.sleep(2 + random.random())
            for node in options.failing:
                cluster.nodes[node].kill()
                time.sleep(options.down)
                cluster.start(node)
                time.sleep(options.apart - options.down)
        if options.logs:
            print((cluster.folder / "log").read_text(), file=sys.stderr)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("failing", nargs="*", help=f"in order, from {', '.join(NODES)}")
    parser.add_argument("--program", type=Path, default=ROOT / "build/lockstep")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--group", type=int, default=30, help="pictures in a group, at 30 fps")
    parser.add_argument("--two-encoders", action="store_true", help="one for each source")
    parser.add_argument("--apart", type=float, default=10, help="seconds between failures")
    parser.add_argument("--down", type=float, default=1, help="seconds until each restart")
    parser.add_argument("--logs", action="store_true", help="print those of the nodes and nginx")
    options = parser.parse_args()
    for _ in range(options.runs):
        run(options)


if __name__ == "__main__":
    main()
