"""Runs nginx, Prometheus and Alertmanager with the files that the product ships for them."""

import json
import os
import re
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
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


def start_prometheus(*status_ports: int, port: int = 9090, alertmanager: int | None = None) -> None:
    """It scrapes these nodes, and evaluates packaging/alerts.yml, every second."""
    targets = [f"127.0.0.1:{status_port}" for status_port in status_ports]
    settings = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(PROGRAMS_TREE / "packaging/alerts.yml")],
        "scrape_configs": [{"job_name": "lockstep", "static_configs": [{"targets": targets}]}],
    }
    if alertmanager:
        settings["alerting"] = {"alertmanagers": [{"static_configs": [{"targets": [f"127.0.0.1:{alertmanager}"]}]}]}
    Path("prometheus.yml").write_text(json.dumps(settings))
    options = "--config.file=prometheus.yml --storage.tsdb.path=tsdb"
    spawn(f"prometheus {options} --web.listen-address=127.0.0.1:{port}".split())


def start_pager(port: int = 9093) -> list[list[dict[str, str]]]:
    """Alertmanager, and its webhooks. Each call of the pager adds the labels of its firing alerts to the list."""
    pages: list[list[dict[str, str]]] = []

    class Webhook(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            message = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            if self.path == "/pager" and message["status"] == "firing":
                pages.append([alert["labels"] for alert in message["alerts"] if alert["status"] == "firing"])
            self.send_response_only(200)
            self.end_headers()

    threading.Thread(target=HTTPServer(("127.0.0.1", 9095), Webhook).serve_forever, daemon=True).start()
    spawn(["prometheus-alertmanager", f"--config.file={PROGRAMS_TREE}/packaging/alertmanager.yml", "--storage.path=pager",
           "--cluster.listen-address=", f"--web.listen-address=127.0.0.1:{port}"])
    return pages
