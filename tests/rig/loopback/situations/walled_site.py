"""A shop whose firewall may stop UDP, on a path with delay and loss, beside a site that is at the centre."""

import subprocess
from pathlib import Path

from ...namespaces import inside
from ...ts import Frames
from ...wire import Wire
from ..decoders import Sink
from ..desk import deploy, file, nodes
from ..encoders import encode
from ..sandbox import spawn, spawn_node

PLAN = """name = "cup"
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
outputs = "udp://127.0.0.1:6000"
[sources]
source = { address = "198.18.0.1:7000" }
[relays]
north = { address = "198.18.0.1:7001", status.listen = 7081, tcp_listen = ":443" }
south = { address = "198.18.0.1:7002", status.listen = 7082, tcp_listen = ":444" }
[edges]
oslo = { status.listen = 7083 }
shop = {}
"""
PROXY = "Port 3128\nBasicAuth shop secret\nConnectPort 443\nConnectPort 444\nTimeout 60\nLogLevel Critical\n"


class WalledSite:
    """With a proxy, the shop's edge cannot call the relays' TCP ports itself."""

    def __init__(self, round_trip_ms: float, loss: float, has_proxy: bool) -> None:
        self.wire = Wire({"centre": ["centre"], "shop": ["shop"]}, 1)
        for ends in ("centre", "shop"), ("shop", "centre"):
            self.wire.set_path(*ends, round(round_trip_ms * 500), loss)
        self._has_proxy = has_proxy
        deploy(PLAN)
        if has_proxy:
            Path("proxy.conf").write_text(PROXY)
            spawn([*self._prefix("centre"), "tinyproxy", "-d", "-c", "proxy.conf"])
            Path("hosts/shop/local.toml").write_text('proxy = "http://shop:secret@198.18.0.1:3128"\n')
        with inside(self.wire.namespaces["centre"]):
            self.oslo = Sink(6000)
        with inside(self.wire.namespaces["shop"]):
            self.shop = Sink(6000)

    def _prefix(self, machine: str) -> list[str]:
        return ["nsenter", f"--net={self.wire.namespaces[machine]}"]

    def stop_udp(self, *hooks: str) -> None:
        """At the shop's `input`, its `output`, both or neither."""
        rules = {"input": ["iifname wan0 meta l4proto udp drop"] * ("input" in hooks),
                 "output": ["oifname wan0 meta l4proto udp drop"] * ("output" in hooks)
                 + ["tcp dport { 443, 444 } drop"] * self._has_proxy}
        chains = [f"chain {hook} {{\ntype filter hook {hook} priority 0\n" + "\n".join(rules[hook]) + "\n}\n" for hook in rules]
        text = "flush ruleset\ntable inet t {\n" + "".join(chains) + "}\n"
        subprocess.run([*self._prefix("shop"), "nft", "-f", "-"], input=text, text=True, check=True)

    def start(self, feed: Frames) -> Frames:
        for name in "source", "north", "south", "oslo", "shop":
            nodes[name] = spawn_node(name, file(name), self._prefix("shop" if name == "shop" else "centre"))
        with inside(self.wire.namespaces["centre"]):
            return encode(feed, 5000)

    def fetch(self, url: str) -> bytes:
        return subprocess.check_output([*self._prefix("centre"), "curl", "-sf", "--max-time", "5", url])
