"""Sets the API up as docs/api.md says, and calls it."""

import http.client
import json
import os
import shutil
import ssl
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .. import case
from ..case import VERBOSE, verdict
from ..threads import comes_about
from .desk import date, log, nodes, run
from .sandbox import sh, spawn

PORT = 7443
BESIDE_SOURCE = 'node = "../hosts/source/node.toml"'


def tournament() -> str:
    """Two feeds, each with a match that is on. Oslo has the final, and Rome the semi-final."""
    now = time.time()
    return f"""name = "cup"
operators = ["api", "ann"]
[feeds]
north = {{ sources = ["source"], input = "udp://127.0.0.1:5000" }}
south = {{ sources = ["source"], input = "udp://127.0.0.1:5001" }}
[matches]
final = {{ feeds = ["north"], from = {date(now)}, until = {date(now + 3600)} }}
semi = {{ feeds = ["south"], from = {date(now)}, until = {date(now + 3600)} }}
[sources]
source = {{ address = "127.0.0.1:7000", status.listen = 7080, region = "europe" }}
[relays]
east = {{ address = "127.0.0.1:7001", status.listen = 7081 }}
west = {{ address = "127.0.0.1:7002", status.listen = 7082 }}
[[rights]]
matches = ["final"]
to = ["oslo"]
[[rights]]
matches = ["semi"]
to = ["rome"]
[edges]
oslo = {{ feeds.north.outputs = "udp://127.0.0.1:6000", status.listen = 7083 }}
rome = {{ feeds.south.outputs = "udp://127.0.0.1:6001", status.listen = 7084 }}
"""


def require(good: object, otherwise: object) -> None:
    if not good:
        verdict(False, " ".join(str(otherwise).split())[:600])


def await_that(what: str, holds: Callable[[], object], patience_s: float = 60) -> None:
    require(comes_about(holds, patience_s), f"it never came about that {what}")


def configure(keys: str = BESIDE_SOURCE) -> None:
    """Fills the folder api/, once `plan` has run."""
    if not os.path.exists("api"):
        os.mkdir("api")
        sh(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=localhost"
            " -addext subjectAltName=DNS:localhost -keyout api/privkey.pem -out api/fullchain.pem 2>&1"
        )
        shutil.copy("desk/api.operator-key", "api")
    Path("api/api.toml").write_text(
        f'listen = {PORT}\ncertificate = "fullchain.pem"\ncertificate_key = "privkey.pem"\n'
        f'key = "api.operator-key"\n{keys}\n'
    )


def serve() -> None:
    with open("api.log", "a") as file:
        starts = len(log("api", "started"))
        nodes["api"] = spawn([case.BIN, "api", "serve", "api/api.toml"], stderr=file)
    await_that("the API started", lambda: len(log("api", "started")) > starts)


def token(*words: str) -> str:
    code, said = run("api", "token", "api/api.toml", *words)
    require(code == 0, said)
    return said.strip()


def tls() -> ssl.SSLContext:
    return ssl.create_default_context(cafile="api/fullchain.pem")


def connect() -> http.client.HTTPSConnection:
    return http.client.HTTPSConnection("localhost", PORT, context=tls(), timeout=150)


def call(secret: str, path: str, body: Any = None, method: str = "") -> tuple[int, Any]:
    """A POST if there is a body, which is sent as JSON unless it is bytes. Returns the status and the answer."""
    connection = connect()
    connection.request(
        method or ("GET" if body is None else "POST"),
        f"/v1/{path}",
        body if body is None or isinstance(body, bytes) else json.dumps(body),
        {"Authorization": f"Bearer {secret}"} if secret else {},
    )
    response = connection.getresponse()
    text = response.read().decode()
    connection.close()
    if VERBOSE:
        print(secret.split(".")[0], path[:99], str(body)[:200], "->", response.status, text[:700].strip(), flush=True)
    return response.status, json.loads(text) if response.headers["Content-Type"] == "application/json" else text


def expect(status: int, secret: str, path: str, body: Any = None) -> Any:
    got, answer = call(secret, path, body)
    require(got == status, f"{secret.split('.')[0]}'s {path} {str(body)[:99]} gave {got}, and not {status}: {answer}")
    return answer


def await_keepers(secret: str) -> None:
    """Makes a change that alters nothing, which seats them."""
    await_that("a change could be made", lambda: call(secret, "unban", {"relay": "east"})[0] == 200)
