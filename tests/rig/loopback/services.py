"""Runs nginx and Prometheus with the files that the product ships for them."""

import json
import os
import re
from pathlib import Path

from ..case import PROGRAMS_TREE
from .sandbox import DIR, spawn


def start_proxy(port: int = 8000, edges: tuple[int, int] = (8080, 8081)) -> None:
    """examples/nginx.conf without TLS, in front of a site's two edges."""
    example = (PROGRAMS_TREE / "examples/nginx.conf").read_text()
    for old, new in {
        "192.0.2.11:8080": f"127.0.0.1:{edges[0]}",
        "192.0.2.12:8080": f"127.0.0.1:{edges[1]}",
        "/var/cache/nginx-lockstep": "cache",
        "443 ssl http2": f"127.0.0.1:{port}",
    }.items():
        example = example.replace(old, new)
    user = "root" if os.geteuid() == 0 else "nobody"
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    folders = " ".join(f"{kind}_temp_path tmp;" for kind in kinds)
    Path("nginx.conf").write_text(
        f"daemon off; user {user}; master_process off; pid nginx.pid; error_log /dev/null;\n"
        f"events {{}}\nhttp {{ {folders}\n{re.sub('.*ssl_certificate.*', '', example)}}}"
    )
    spawn(["nginx", "-p", DIR, "-c", "nginx.conf", "-e", "/dev/null"])


def start_prometheus(*status_ports: int, port: int = 9090) -> None:
    """It scrapes these nodes, and evaluates packaging/alerts.yml, every second."""
    targets = [f"127.0.0.1:{status_port}" for status_port in status_ports]
    settings = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(PROGRAMS_TREE / "packaging/alerts.yml")],
        "scrape_configs": [{"job_name": "lockstep", "static_configs": [{"targets": targets}]}],
    }
    Path("prometheus.yml").write_text(json.dumps(settings))
    options = "--config.file=prometheus.yml --storage.tsdb.path=tsdb"
    spawn(f"prometheus {options} --web.listen-address=127.0.0.1:{port}".split())
