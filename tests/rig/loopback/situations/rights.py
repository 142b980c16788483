"""Sets that are split while rights change."""

from ..decoders import Sink, playing
from ..desk import deploy, host, server_keys, start, write
from ..encoders import encode_clip
from ..plans import TWO_RELAYS
from ..sandbox import firewall

_SOUTH_FIRST = """name = "cup"
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
south = { address = "127.0.0.1:7002", status.listen = 7082 }
north = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { listen = "127.0.0.1:7003", status.listen = 7083 }
rome = { listen = "127.0.0.1:7004", feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7084 }
[[rights]]
feeds = ["final"]
to = ["oslo", "rome"]
"""
_WITH_OPERATOR = TWO_RELAYS.replace("[feeds", 'operators = ["anna"]\n[feeds', 1) + """\
oslo = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }
[[rights]]
feeds = ["final"]
to = ["oslo"]
"""


def admit_two_sides(*edges: str) -> list[Sink]:
    """By hand: `source` with the relay `north`, and `standby` with `south`. The edges join north."""
    sides = ("source", "north", 7000, 7003, 5000), ("standby", "south", 7003, 7000, 5001)
    for source, relay, port, other, input_port in sides:
        feed = f'input = "udp://127.0.0.1:{input_port}"\n'
        host("source", source, feed + server_keys(port, other, port + 1))
        host("relay", relay, server_keys(port + 1, port, other))
    for n, name in enumerate(edges):
        outputs = f'outputs = ["udp://127.0.0.1:{6000 + n}"]'
        host("edge", name, f'join = ["127.0.0.1:7001"]\n{outputs}\nstatus.listen = {7090 + n}')
    return [Sink(6000 + n) for n in range(len(edges))]


def withdraw_at_cut_off_desk() -> Sink:
    """The desk reaches only the relay south, and takes Rome out of its plan. Returns Rome's decoder."""
    deploy(_SOUTH_FIRST)
    sink = Sink(6000)
    encode_clip(80, 5000)
    start("source", "north", "south", "oslo", "rome")
    playing(sink)
    rest = "{ 7000, 7001, 7003, 7004 }"
    within = f"udp sport {rest} udp dport {rest} accept"
    firewall(within, f"udp sport {rest} udp dport != 6000 drop", f"udp dport {rest} drop")
    write(_SOUTH_FIRST.replace(', "rome"]', "]"))
    return sink


def start_with_operator() -> Sink:
    """Two relays, the operator anna, and Oslo, whose decoder is returned once it plays."""
    deploy(_WITH_OPERATOR)
    sink = Sink(6000)
    encode_clip(50, 5000)
    start("source", "north", "south", "oslo")
    playing(sink)
    return sink
