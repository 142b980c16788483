"""What a run consists of: its machines and its faults."""

import itertools
import json
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

STUDIO = "studio"  # The encoder's machine, whose clock is true time.
HOST = "host"  # The name of the record of the network and of the shared processors.
SOURCES = ["source-a", "source-b"]
REGIONS = ["na", "eu", "as", "af", "sa"]
MAIN, SECOND = FEEDS = ["main", "second"]
SECOND_MBPS = 2
LATENCY_MS = 1200
WARM_UP_S = 10.0
NODE_PORT = 7000
SRT_INPUT_LATENCY_MS = 120
NETWORK_FAULTS = (
    "isolate",
    "mute",
    "partition",
    "ten_percent",
    "split",
    "sever",
    "drop_large",
    "rebind",
    "thin",
)
LINE_FAULTS = ("download", "upload", "line_down")
FAULTS_OF_ONE_FEED = (
    "cut_input",
    "lose_input",
    "lose_audio",
    "lossy_legs",
    "cut_leg",
    "stop_encoder",
    "stutter",
    "falter",
    "add_output",
)


@dataclass
class Fault:
    at_s: float
    do: str
    node: str = ""
    for_s: float = 0.0
    words: list[str] = field(default_factory=list)
    feed: str = MAIN  # Of those that bear on one feed.

    def is_in_force(self, at_s: float) -> bool:
        return 0 <= at_s - self.at_s < self.for_s


@dataclass
class Plan:
    seed: int
    mbps: float
    video: bool
    srt: bool
    relays: list[str]
    edges: list[str]
    input: str = "rtp"
    two_encoders: bool = False
    seconds: float = 0.0
    owed_from_s: float = WARM_UP_S
    hosts: dict[str, str] = field(default_factory=dict)
    faults: list[Fault] = field(default_factory=list)
    feed: str = MAIN
    watched_edges: list[str] = field(default_factory=list)  # With viewers and an SRT receiver.
    sites: dict[str, str] = field(default_factory=dict)  # Of the edges that have a twin.
    queues_ms: dict[str, int] = field(default_factory=dict)  # Of those on the kernel's lines.
    two_line_edges: list[str] = field(default_factory=list)
    guest: str = ""  # The edge whose rights come and go.
    # The audit's own network alone has these.
    behind_nat: list[str] = field(default_factory=list)
    downlinks_mbps: dict[str, float] = field(default_factory=dict)
    second_addresses: dict[str, str] = field(default_factory=dict)
    forwarded_from: dict[str, str] = field(default_factory=dict)

    @property
    def nodes(self) -> list[str]:
        return [*SOURCES, *self.relays, *self.edges]

    @property
    def machines(self) -> list[str]:
        return [STUDIO, *self.nodes]

    @property
    def total_mbps(self) -> float:
        return self.mbps + SECOND_MBPS

    @property
    def entitled_edges(self) -> list[str]:
        return [edge for edge in self.edges if edge != self.guest]

    def cast(self, with_lines: bool) -> None:
        """Gives the edges their parts. The last one is revoked at the end."""
        *edges, self.guest, _ = self.edges
        self.watched_edges = edges[::4]
        for pair in zip(edges[::6], edges[1::6]):
            self.sites |= dict.fromkeys(pair, pair[0].replace("edge", "site"))
        if with_lines:
            self.queues_ms = dict(zip(edges[3::3], itertools.cycle((300, 50, 100))))
            self.two_line_edges = edges[9::9]

    def of_feed(self, feed: str) -> "Plan":
        """The run as one feed meets it. The second is generated, and has one RTP leg."""
        faults = [f for f in self.faults if f.do not in FAULTS_OF_ONE_FEED or f.feed == feed]
        if feed == MAIN:
            return replace(self, faults=faults, edges=self.entitled_edges)
        plain = replace(self, video=False, input="rtp", two_encoders=False, watched_edges=[])
        return replace(plain, faults=faults, feed=feed)

    def site_of(self, edge: str) -> str:
        return self.sites.get(edge, edge)

    def hosts_by_site(self) -> dict[str, list[str]]:
        hosts: dict[str, list[str]] = {}
        for edge in self.edges:
            hosts.setdefault(self.site_of(edge), []).append(edge)
        return hosts

    def input_ports(self, source: str) -> list[int]:
        """One for each leg."""
        if self.feed == SECOND:
            return [5010]
        return [5000, 5002] if self.input_of(source) == "rtp" else [5000]

    def input_of(self, source: str) -> str:
        """With SRT at one source, the two hear the same frame at different times."""
        return "rtp" if self.input == "srt" and source != SOURCES[0] else self.input

    def contact(self, server: str) -> str:
        host = self.second_addresses.get(server, self.hosts[server])
        return self.forwarded_from.get(server, with_port(host, NODE_PORT))

    def save(self, folder: Path) -> None:
        (folder / "plan.json").write_text(json.dumps(asdict(self), indent=1))


def load_plan(folder: Path) -> Plan:
    values = json.loads((folder / "plan.json").read_text())
    values["faults"] = [Fault(**fault) for fault in values["faults"]]
    return Plan(**values)


def with_port(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def region_of(node: str) -> str:
    return "na" if node in SOURCES else node.split("-")[0]


def node_names(role: str, count: int) -> list[str]:
    """Names by region in equal blocks; of four or fewer relays, the last regions get none."""
    regions = sorted((REGIONS[i % len(REGIONS)] for i in range(count)), key=REGIONS.index)
    return [f"{region}-{role}-{regions[:i].count(region)}" for i, region in enumerate(regions)]
