"""An edge's internet lines, as the kernel makes them: queues that real TCP fills, and dead lines.

The machine's own network becomes the site's router. The edge and all that stands behind it move to
a new namespace, and a third holds the far end of the downloads, so these load no other machine.

    edge == tbf, each way == router (NAT) -- the other machines
                                '-- far end
"""

import contextlib
import ctypes
import os
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from tests.rig.threads import in_background

from .plan import NODE_PORT, Fault, Plan, with_port
from .record import Recorder, sleep_until

_CLONE_NEWNET = 0x40000000
_TCP_CONGESTION = 13
_FAR_END = 9  # Its place among the lines' subnets.
_LINE_FEEDS = 3
_libc = ctypes.CDLL(None, use_errno=True)


def _this_namespace() -> int:
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def _new_namespace() -> int:
    """Moves the calling thread there, with the threads and programs that it starts from now on."""
    if _libc.unshare(_CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "cannot make a network namespace")
    return _this_namespace()


def _path(namespace: int) -> str:
    return f"/proc/{os.getpid()}/fd/{namespace}"


def _run(namespace: int, script: str) -> None:
    subprocess.run(["nsenter", f"--net={_path(namespace)}", "sh", "-ec", script], check=True)


def _drain(connection: socket.socket, counts: list[int]) -> None:
    scratch = bytearray(1 << 18)
    with contextlib.suppress(OSError), connection:
        while size := connection.recv_into(scratch):
            counts.append(size)
            time.sleep(0.005)


@contextlib.contextmanager
def inner_addresses_unreachable() -> Iterator[None]:
    """An edge may tell others its lines' own addresses. Nothing for those may leave a machine."""
    route = ["unreachable", "198.19.0.0/20"]
    subprocess.run(["ip", "route", "replace", *route], check=True)
    outside = _this_namespace()
    try:
        yield
    finally:
        _run(outside, f"ip route delete {' '.join(route)}")


class SiteLines:
    """Make it on the main thread, before anything that belongs behind the lines."""

    def __init__(self, plan: Plan, edge: str, recorder: Recorder) -> None:
        self._plan, self._edge, self._recorder = plan, edge, recorder
        self._public = str(socket.getaddrinfo(plan.hosts[edge], 0)[0][4][0])
        self._is_ipv6 = ":" in self._public
        self._ip, self._family = ("ip -6", "ip6") if self._is_ipv6 else ("ip", "ip")
        self._lines = range(1 + (edge in plan.two_line_edges))
        self._router = _this_namespace()
        far_end = _new_namespace()
        family = socket.AF_INET6 if self._is_ipv6 else socket.AF_INET
        self._listener = socket.socket(family)
        self._pairing = threading.Lock()
        self._inside = _new_namespace()
        self.remove()
        self._join(far_end, _FAR_END)
        for line in self._lines:
            self._join(self._inside, line)
            self._shape(line)
        self._translate()
        self._listener.bind((self._address(_FAR_END, 2), 0))
        self._listener.listen()

    def start(self, start_s: float) -> None:
        in_background(self._record_bytes)
        for fault in self._plan.faults:
            work = {"line_down": self._cut, "download": self._transfer, "upload": self._transfer}
            if fault.node == self._edge and fault.do in work and time.time() < start_s + fault.at_s:
                in_background(work[fault.do], fault, start_s + fault.at_s)

    def remove(self) -> None:
        """Also what a run left when its machine lost power."""
        links = "; ".join(f"ip link delete audit{k}" for k in (*self._lines, _FAR_END))
        _run(self._router, f"(set +e; {links}; nft delete table inet audit) 2>/dev/null || true")

    def _address(self, subnet: int, host: int) -> str:
        return f"fd00:198:19:{subnet}::{host}" if self._is_ipv6 else f"198.19.{subnet}.{host}"

    def _join(self, namespace: int, k: int) -> None:
        ip, gateway, own = self._ip, self._address(k, 1), self._address(k, 2)
        prefix = "/64 nodad" if self._is_ipv6 else "/24"
        _run(
            self._router,
            f"""ip link add name audit{k} type veth peer name line{k} netns {_path(namespace)}
            {ip} address add dev audit{k} {gateway}{prefix}
            ip link set audit{k} up gso_max_segs 4""",
        )
        _run(
            namespace,
            f"""ip link set lo up
            {ip} address add dev line{k} {own}{prefix}
            ip link set line{k} up gso_max_segs 4
            {ip} route add default via {gateway} dev line{k} metric {k + 1}
            {ip} route add default via {gateway} dev line{k} table {100 + k}
            {ip} rule add from {own} table {100 + k}""",
        )

    def _shape(self, line: int) -> None:
        kbps = _LINE_FEEDS * self._plan.total_mbps * 1000
        tbf = f"root tbf rate {kbps:.0f}kbit burst 8k latency {self._plan.queues_ms[self._edge]}ms"
        _run(self._router, f"tc qdisc add dev audit{line} {tbf}")
        _run(self._inside, f"tc qdisc add dev line{line} {tbf}")

    def _translate(self) -> None:
        """Each line has a public port of its own, which is forwarded."""
        ip, inward, outward = self._family, "", ""
        for k in self._lines:
            own, port = self._address(k, 2), NODE_PORT + k
            inward += f'iifname != "audit*" udp dport {port} dnat {ip} to '
            inward += f"{with_port(own, NODE_PORT)};"
            outward += f"{ip} saddr {own} udp sport {NODE_PORT} snat {ip} to "
            outward += f"{with_port(self._public, port)};"
        outward += 'iifname "audit*" oifname != "audit*" masquerade;'
        forwarding = "ipv6/conf/all/forwarding" if self._is_ipv6 else "ipv4/ip_forward"
        _run(
            self._router,
            f"""echo 1 >/proc/sys/net/{forwarding}
            nft 'table inet audit {{
              chain inward {{ type nat hook prerouting priority -100; {inward} }}
              chain outward {{ type nat hook postrouting priority 100; {outward} }}
              chain dead {{ type filter hook forward priority 0; }}
            }}'""",
        )

    def _cut(self, fault: Fault, at_s: float) -> None:
        """Silently, beyond the edge's own interface."""
        link = f"audit{fault.words[0]}"
        sleep_until(at_s)
        rules = [f"add rule inet audit dead {way} {link} drop" for way in ("iifname", "oifname")]
        _run(self._router, f"nft '{'; '.join(rules)}'")
        self._recorder.add("line", int(fault.words[0]), "dead")
        sleep_until(at_s + fault.for_s)
        _run(self._router, "nft flush chain inet audit dead")
        self._recorder.add("line", int(fault.words[0]), "mended")

    @contextlib.contextmanager
    def _sender(self, is_upload: bool, counts: list[int]) -> Iterator[socket.socket]:
        with self._pairing:
            near = socket.create_connection(self._listener.getsockname()[:2])
            far = self._listener.accept()[0]
        sender, receiver = (near, far) if is_upload else (far, near)
        in_background(_drain, receiver, counts)
        with sender:
            sender.setsockopt(socket.IPPROTO_TCP, _TCP_CONGESTION, b"cubic")
            yield sender

    def _transfer(self, fault: Fault, at_s: float) -> None:
        counts: list[int] = []
        block = bytes(1 << 16)
        sleep_until(at_s)
        with self._sender(fault.do == "upload", counts) as sender:
            while time.time() < at_s + fault.for_s:
                sender.sendall(block)
        self._recorder.add("transfer", fault.do, sum(counts) * 8e-6 / (time.time() - at_s))

    def _record_bytes(self) -> None:
        while len(self._lines) > 1:
            rows = [row.split() for row in Path("/proc/net/dev").read_text().splitlines()]
            for row in (row for row in rows if row[0] == "line1:"):
                self._recorder.add("costly_bytes", int(row[1]))
            time.sleep(1)
