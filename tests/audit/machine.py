"""All that one machine does in a run, be it a network namespace or a real host."""

import multiprocessing
import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from tests.rig.threads import in_background

from . import receivers, status_port, true_time
from .input_link import record_arrivals
from .node import Node
from .plan import (
    FEEDS,
    LINE_FAULTS,
    MAIN,
    NETWORK_FAULTS,
    SECOND,
    SOURCES,
    STUDIO,
    WARM_UP_S,
    Plan,
    load_plan,
)
from .record import Recorder, compress_records, sleep_until
from .site_lines import SiteLines
from .studio import run_studio


def record_host_stalls(recorder: Recorder, files: Path) -> None:
    recorder.add("processors", len(os.sched_getaffinity(0)))
    with subprocess.Popen([files / "idle"], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as idle:
        assert idle.stdout
        for line in idle.stdout:
            due_us, woke_us = map(int, line.split())
            recorder.add("host_stall", woke_us - due_us, at_us=due_us)


def _record_traffic(recorder: Recorder) -> None:
    """By the busiest interface, since a tunnel counts its traffic twice."""
    while True:
        rows = [row.split(":") for row in Path("/proc/net/dev").read_text().splitlines()[2:]]
        counters = [figures.split() for name, figures in rows if name.strip() != "lo"]
        for kind, column in (("bytes_received", 0), ("bytes_sent", 8)):
            recorder.add(kind, max((int(row[column]) for row in counters), default=0))
        time.sleep(1)


def _behind_the_node(work: Callable[..., object], *arguments: object) -> None:
    """The kernel stamps what matters, so receivers can wait for the node and not the reverse."""

    def yielding() -> None:
        os.nice(5)
        work(*arguments)

    in_background(yielding)


def _start_viewers(plan: Plan, recorder: Recorder) -> None:
    _behind_the_node(receivers.record_connections, recorder, "http-ts", receivers.http_ts_stream)
    _behind_the_node(
        receivers.record_connections, recorder, "hls", lambda: receivers.hls_stream(recorder)
    )
    _behind_the_node(receivers.be_a_crowd)
    if plan.srt:
        _behind_the_node(receivers.record_connections, recorder, "srt", receivers.srt_stream)


def _run_node(plan: Plan, name: str, node: Node, start_s: float) -> None:
    joined_s = time.time() - start_s
    sleep_until(start_s + max(WARM_UP_S, joined_s + 2))
    node.keep_disk_for_later()
    for fault in plan.faults:
        is_the_nodes = fault.node == name and fault.do not in NETWORK_FAULTS + LINE_FAULTS
        if is_the_nodes and fault.at_s > joined_s:
            sleep_until(start_s + fault.at_s)
            node.suffer(fault)
    # Edges stop first, so that their last entries can reach the sources.
    sleep_until(start_s + plan.seconds + (0 if name in plan.edges else 4))
    node.stop(signal.SIGTERM)
    if name not in plan.relays:
        node.command("report", "--json")


def _run_studio(plan: Plan, recorder: Recorder, start_s: float) -> None:
    """A process for each feed, since one thread would keep the other waiting."""
    os.nice(-10)
    arguments = plan.of_feed(SECOND), recorder, start_s
    second = multiprocessing.get_context("fork").Process(target=run_studio, args=arguments)
    second.start()
    run_studio(plan.of_feed(MAIN), recorder, start_s)
    second.join()
    time.sleep(6)


def _start_receivers(plan: Plan, name: str, recorder: Recorder) -> None:
    if name in plan.edges:
        for feed in FEEDS:
            _behind_the_node(receivers.record_decoder, recorder, feed)
        _behind_the_node(receivers.record_rtp, recorder)
        _behind_the_node(status_port.record_health, recorder, name in plan.watched_edges)
    if name in plan.watched_edges:
        _start_viewers(plan, recorder)
    if name in SOURCES:
        _behind_the_node(status_port.record_wall, recorder)
        _behind_the_node(record_arrivals, recorder, plan.hosts[name])


def run_machine(
    files: Path, index: int, start_s: float, out: Path, home: Path, own_host: bool
) -> None:
    plan = load_plan(files)
    name = plan.machines[index]
    losses = [fault for fault in plan.faults if fault.do in ("lose_input", "cut_input")]
    recorder = Recorder(out, name, [start_s + loss.at_s for loss in losses])
    if own_host:
        address = socket.gethostbyname(plan.hosts[name])
        in_background(record_host_stalls, recorder, files)
        if name == STUDIO:
            in_background(true_time.answer_probes, address)
        else:
            in_background(true_time.probe, recorder, address, plan.hosts[STUDIO])
    lines = SiteLines(plan, name, recorder) if name in plan.queues_ms else None
    if lines:
        lines.start(start_s)
    _start_receivers(plan, name, recorder)
    sleep_until(start_s)
    if name == STUDIO:
        _run_studio(plan, recorder, start_s)
    else:
        in_background(_record_traffic, recorder)
        _run_node(plan, name, Node(name, files, home, recorder, plan.seed), start_s)
        time.sleep(4 * receivers.SILENCE_S)
    if name in plan.edges + SOURCES:
        shutil.copytree(home / "state" / "as-run", out / f"{name}.as-run")
    if lines:
        lines.remove()
    recorder.add("end")
    if own_host:
        compress_records(out, name)
