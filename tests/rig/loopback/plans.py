"""Plans that many cases begin with. Each ends in its table of edges, so that a case can add more."""

# Sources, relays and no edge yet. The feed `final` comes to port 5000.
ONE_RELAY = """name = "cup"
[feeds.final]
sources = ["source"]
input = "udp://127.0.0.1:5000"
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
"""
TWO_RELAYS = ONE_RELAY.replace(
    'relay = { address = "127.0.0.1:7001", status.listen = 7081 }\n',
    'north = { address = "127.0.0.1:7001", status.listen = 7081 }\n'
    'south = { address = "127.0.0.1:7002", status.listen = 7082 }\n',
)
WORLD_FEED = ONE_RELAY.replace("final", "world")

# These have edges too. Oslo's decoder is on port 6000, and Rome's on 6001.
ONE_SITE = ONE_RELAY + 'oslo = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7082 }\n'
TWO_SITES = ONE_SITE + 'rome = { feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7083 }\n'
TWO_SOURCES = """name = "cup"
[feeds.final]
sources = ["venue", "source"]
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080, feeds.final.input = "udp://127.0.0.1:5000" }
venue = { address = "127.0.0.1:7003", status.listen = 7084, feeds.final.input = "udp://127.0.0.1:5001" }
[relays]
relay = { address = "127.0.0.1:7001", status.listen = 7081 }
[edges]
oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }
rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }
"""
# The source is named `venue`, so that a case can replace it by name.
VENUE = (
    ONE_RELAY.replace('"source"', '"venue"').replace("source =", "venue =")
    + 'oslo = { status.listen = 7082, feeds.final.outputs = "udp://127.0.0.1:6000" }\n'
)
VENUE_WITH_OPERATOR = (
    VENUE.replace("[feeds", 'operators = ["ann"]\n[feeds', 1)
    + 'rome = { status.listen = 7083, feeds.final.outputs = "udp://127.0.0.1:6001" }\n'
)

# This one is whole: Paris has no decoder and no right.
THREE_SITES_WITH_RIGHTS = TWO_RELAYS + """\
oslo = { feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }
rome = { feeds.final.outputs = "udp://127.0.0.1:6001", status.listen = 7084 }
paris = { status.listen = 7085 }
[[rights]]
feeds = ["final"]
to = ["oslo", "rome"]
"""

# Oslo has a right to feed a, and Rome to b. Their decoders for b are on ports 6001 and 6003.
TWO_FEEDS = """name = "cup"
[feeds]
a = { sources = ["source"], input = "udp://127.0.0.1:5000", outputs = "udp://127.0.0.1:6000" }
b = { sources = ["source"], input = "udp://127.0.0.1:5001", outputs = "udp://127.0.0.1:6001" }
[sources]
source = { address = "127.0.0.1:7000", status.listen = 7080 }
[relays]
north = { address = "127.0.0.1:7001", status.listen = 7081 }
south = { address = "127.0.0.1:7002", status.listen = 7082 }
[edges]
oslo = { status.listen = 7083 }
rome = { status.listen = 7084, feeds.b.outputs = "udp://127.0.0.1:6003" }
[[rights]]
feeds = ["a"]
to = ["oslo"]
[[rights]]
feeds = ["b"]
to = ["rome"]
"""


def plan(top: str = "", oslo: str = "", rome: str = "", port: int = 6001, tail: str = "") -> str:
    """TWO_SITES with more keys at the top or in an edge, another port for Rome, or more tables."""
    edges = (
        f'oslo = {{ feeds.final.outputs = "udp://127.0.0.1:6000", status.listen = 7082 {oslo} }}\n'
        f'rome = {{ feeds.final.outputs = "udp://127.0.0.1:{port}", status.listen = 7083 {rome} }}\n'
    )
    return ONE_RELAY.replace("[feeds", f"{top}\n[feeds", 1) + f"{edges}{tail}\n"


def without_relays(text: str) -> str:
    return text[: text.index("[relays]")] + text[text.index("[edges]") :]
