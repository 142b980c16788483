#!/usr/bin/env python3
"""While a site plays, the API gets malformed and oversized requests, 700 connections that say nothing, and 15 s of as many requests as
24 clients can make. Right outcome: each bad one is refused at once and in words, others are still served, and the decoder lacks no frame."""
import collections
import shutil
import socket
import time
from pathlib import Path

from tests.rig.case import verdict
from tests.rig.loopback.api import BESIDE_SOURCE, PORT, await_keepers, call, configure, expect, require, serve, tls, token, tournament
from tests.rig.loopback.clips import clip
from tests.rig.loopback.decoders import Sink, lacks, playing
from tests.rig.loopback.desk import deploy, nodes, start, stop
from tests.rig.loopback.encoders import encode
from tests.rig.threads import in_background
from tests.rig.ts import frames

feed = frames(clip(60))
PLAN = tournament()
start(*deploy(PLAN))
configure(BESIDE_SOURCE + '\nplan = "cup.toml"')
for name in "cup.toml", "cup.admitted":
    shutil.copy(f"desk/{name}", "api")
serve()
admin, oslo = token("root", "administrator"), token("oslo", "site", "--site", "oslo")
decoder, sent = Sink(6000), encode(feed, 5000)
playing(decoder)
await_keepers(admin)
began, slowest = time.time(), 0


def refused(status, request):
    global slowest
    asked = time.time()
    with tls().wrap_socket(socket.create_connection(("localhost", PORT), 5), server_hostname="localhost") as line:
        line.sendall(request)
        answer = line.recv(9999)
    slowest = max(slowest, time.time() - asked)
    require(answer.startswith(b"HTTP/1.1 %d " % status) and b'"outcome":"refused"' in answer, f"{request[:40]}...{request[-60:]} got {answer}")


def post(path, body, framing=None, secret=admin):
    return f"POST /v1/{path} HTTP/1.1\r\nAuthorization: Bearer {secret}\r\n{framing or f'Content-Length: {len(body)}'}\r\n\r\n".encode() + body


silent = [socket.create_connection(("localhost", PORT)) for _ in range(700)]
refused(400, b"\x00\xff nonsense\r\n\r\n")
refused(431, b"GET /" + b"a" * 20_000 + b" HTTP/1.1\r\n\r\n")
for path in "/../api.toml", "/schemas.json", "/v1/", "/v1/openapi.json", "*x":
    refused(401, f"GET {path} HTTP/1.1\r\n\r\n".encode())
refused(401, post("ban", b"", "Content-Length: 9999999999", "nobody"))
refused(413, post("ban", b"", "Content-Length: 9999999999"))
refused(413, post("ban", b" " * 3_000_000))
refused(413, post("ban", (b"10000\r\n" + b" " * 65536 + b"\r\n") * 5, "Transfer-Encoding: chunked"))
refused(400, post("ban", b"", "Content-Length: -1"))
refused(400, post("off-air?feed=north", b""))
for body in [b"{", b"[]", b"null", b"feed=north", b"[" * 200_000, b'{"feed":' * 20_000, b'{"feed": "\xff"}', b'{"feed": null}', b'{"feeds": "north"}',
             b'{"feed": "north", "feed": "south"}', b'{"feed": "a/b"}', b'{"for": 1e999}', b'{"for": "1e99h"}', b'{"for": "nan s"}', b'{"for": "-1m"}',
             b'{"until": "9999-01-01T00:00:00Z"}', b'{"until": "2030-01-01T00:00:00+99:00"}', b'{"until": "%s"}' % (b"2" * 200_000)]:
    refused(400, post("off-air", body))
expect(409, admin, "off-air", {"feed": "nort"})
expect(400, admin, "apply", {"plan": PLAN.replace('feeds = ["north"]', 'feeds = ["nowhere"]')})
Path("api/private").write_text("hush\n")
for opening in "{", "\\u007b":
    expect(403, admin, "apply", {"plan": PLAN.replace("127.0.0.1:6001", opening + "file:private}:6001")})
require(expect(200, admin, "controls")["controls"] == [] and expect(200, admin, "plan")["plan"] == PLAN, "a bad request changed something")

LOAD = [(oslo, "report", None), (oslo, "site-status", None), (admin, "report", None), (admin, "status", None), (admin, "feed-status?feed=north", None),
        (admin, "rights", None), (admin, "grant", {"what": ["semi"], "to": ["oslo"]}), ("stranger", "status", None)]
answers, ends = [], time.time() + 15


def press(request):
    while time.time() < ends:
        answers.append(call(*request)[0])


for thread in [in_background(press, request) for request in LOAD * 3]:
    thread.join()
time.sleep(2)
stop("api")
lacking, counts = lacks(sent, decoder, began, ends), dict(collections.Counter(answers))
verdict(lacking == 0 and slowest < 1 and set(counts) == {200, 401} and nodes["api"].returncode == 0,
        f"the slowest refusal took {slowest * 1000:.0f} ms; under load the answers were {counts}, and the decoder lacks {lacking} frames")
