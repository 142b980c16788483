"""Writes a folder that every machine can run from, by `lockstep plan` as a user does."""

import re
import shutil
import subprocess
from pathlib import Path

from tests.rig import native
from tests.rig.toml import to_toml

from .plan import (
    FEEDS,
    LATENCY_MS,
    MAIN,
    NODE_PORT,
    SECOND,
    SOURCES,
    SRT_INPUT_LATENCY_MS,
    Plan,
    region_of,
    with_port,
)

DECODER_PORTS = {MAIN: 6000, SECOND: 6010}
RTP_PORT = 6002
SRT_PORT = 9000
STATUS_PORT = 7080
VIEWER_PORT = 8080
TOKEN = "audit0123456789abcdef"
SOURCE_UPLINK_MBPS = 100
ADMITTING_KEY = "audit.admitting-key"
PLAN_FILE = "tournament.toml"
_C_LIBRARY = re.compile(r"/(libc|libm|libdl|libpthread|librt|ld-linux.*)\.so")
Table = dict[str, object]


def _input(plan: Plan, source: str) -> Table:
    addresses = [with_port(plan.hosts[source], port) for port in plan.input_ports(source)]
    if plan.input_of(source) == "srt":
        return {
            "input": f"srt://{addresses[0]}?mode=listener&latency={SRT_INPUT_LATENCY_MS}",
            "encoder_delay": f"{SRT_INPUT_LATENCY_MS} ms",
        }
    return {"input": [f"{plan.input_of(source)}://{address}" for address in addresses]}


def _edge(plan: Plan, edge: str) -> Table:
    outputs = {feed: [f"udp://127.0.0.1:{port}"] for feed, port in DECODER_PORTS.items()}
    table: Table = {"takes": FEEDS}
    if edge in plan.sites:
        table["site"] = plan.sites[edge]
        outputs[MAIN].append(f"rtp://127.0.0.1:{RTP_PORT}")
    if edge in plan.watched_edges:
        table["viewers"] = {"listen": f"127.0.0.1:{VIEWER_PORT}", "tokens": [TOKEN]}
        outputs[MAIN] += [f"srt://:{SRT_PORT}"] * plan.srt
    if edge in plan.two_line_edges:
        table["lines"] = ["line0", {"interface": "line1", "costly": True}]
    # The other thin line has to be found out.
    if edge in list(plan.downlinks_mbps)[:1]:
        table["downlink"] = f"{plan.downlinks_mbps[edge]} Mbps"
    return table | {"feeds": {feed: {"outputs": urls} for feed, urls in outputs.items()}}


def _host(plan: Plan, node: str) -> Table:
    table: Table = {"region": region_of(node), "listen": f":{NODE_PORT}", "state_dir": "state"}
    if node in plan.edges:
        return table | _edge(plan, node)
    table["address"] = plan.contact(node)
    if node in plan.forwarded_from | plan.second_addresses:
        table["public_address"] = plan.contact(node)
    if node in plan.relays:
        return table | {"uplink": "1 Gbps"}
    feeds = {feed: _input(plan.of_feed(feed), node) for feed in FEEDS}
    return table | {"uplink": f"{SOURCE_UPLINK_MBPS} Mbps", "feeds": feeds}


def _tournament(plan: Plan) -> str:
    """Each source leads one feed at first. The guest has a right to the second feed alone."""
    entitled = sorted({plan.site_of(edge) for edge in plan.edges} - {plan.guest})
    top: Table = {
        "name": "audit",
        "latency": f"{LATENCY_MS} ms",
        "feeds": {MAIN: {"sources": SOURCES}, SECOND: {"sources": SOURCES[::-1]}},
        "rights": [{"feeds": FEEDS, "to": entitled}, {"feeds": SECOND, "to": [plan.guest]}],
    }
    lines = [f"{key} = {to_toml(value)}" for key, value in top.items()]
    for role, nodes in (("sources", SOURCES), ("relays", plan.relays), ("edges", plan.edges)):
        lines += [f"[{role}]", *(f"{node} = {to_toml(_host(plan, node))}" for node in nodes)]
    return "\n".join(lines) + "\n"


def with_rtp_output(node_file: str) -> str:
    udp = f'"udp://127.0.0.1:{DECODER_PORTS[MAIN]}"'
    return node_file.replace(udp, f'"rtp://127.0.0.1:{RTP_PORT}", {udp}')


def with_rtp_outputs(tournament: str, edges: list[str]) -> str:
    lines = tournament.splitlines(keepends=True)
    lacking = [x for x in lines if x.split(" = ")[0] in edges and f":{RTP_PORT}" not in x]
    return "".join(with_rtp_output(x) if x in lacking else x for x in lines)


def _copy_tools(plan: Plan, lockstep: Path, tools: Path) -> None:
    """With their libraries, so that a machine needs no package and a rebuild changes no run."""
    tools.mkdir()
    programs = {name: name for name in ["ip", "tc", "nft"]} | {"lockstep": str(lockstep)}
    if plan.srt or plan.input == "srt":
        programs["srt-live-transmit"] = "srt-live-transmit"
    if plan.video:
        programs["ffmpeg"] = "ffmpeg"
    for name, program in programs.items():
        if not (path := shutil.which(program)):
            raise SystemExit(f"The audit needs {program}.")
        shutil.copy(path, tools / name)
        needs = subprocess.check_output(["ldd", path], text=True)
        for library in re.findall(r"=> (/\S+)", needs):
            if not _C_LIBRARY.search(library):
                shutil.copy(library, tools)


def deploy(plan: Plan, lockstep: Path, folder: Path) -> None:
    def run(*words: str) -> None:
        subprocess.run([lockstep, *words], cwd=folder, check=True, stdout=subprocess.DEVNULL)

    folder.mkdir(parents=True)
    plan.save(folder)
    for helper in ("clock", "idle"):
        shutil.copy(native.build(helper), folder / helper)
    _copy_tools(plan, lockstep, folder / "tools")
    (folder / PLAN_FILE).write_text(_tournament(plan))
    run("plan", PLAN_FILE)
    for fault in plan.faults:
        if fault.do == "revoke":
            run("keys", "revoke", ADMITTING_KEY, fault.words[0])
