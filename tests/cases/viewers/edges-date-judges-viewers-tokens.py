#!/usr/bin/env python3
"""Two sites have rights to two matches on one feed, and sign their viewers' tokens. Oslo's host has a date that is 2 h fast, and Rome's 2 h slow. Both
have played the first match, so they know the source's date. Viewers ask for the playlist until the second is on.
Right outcome: Oslo never refuses a token that has an hour left, and Rome never takes one that has run out.
With the argument `control`, the dates are right."""
import hmac, os, time
from pathlib import Path

from tests.rig import wrong_clock
from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.desk import await_start, deploy, file, nodes, start, until
from tests.rig.loopback.sandbox import DIR, sh, spawn_node
from tests.rig.loopback.situations.channels import Feeds, match
from tests.rig.loopback.viewers import ask

KEY = os.urandom(16).hex()
feeds = Feeds(50, "a")
sh(f"cc -shared -fPIC -o clock.so '{Path(wrong_clock.__file__).parent}/native/clock.c' -ldl")
zero = int(time.time()) + 10
edges = "".join(
    f'{name} = {{ status.listen = {7083 + n}, viewers = {{ listen = "127.0.0.1:{8080 + n}", signing_keys = ["{KEY}"] }} }}\n'
    for n, name in enumerate(("oslo", "rome"))
)
matches = match("first", "a", zero, zero + 10) + match("second", "a", zero + 22, zero + 100)
deploy(feeds.plan(f'[edges]\n{edges}{matches}[[rights]]\nmatches = ["first", "second"]\nto = ["oslo", "rome"]\n'))
start("source", "north", "south")
for name, hours in ("oslo", 2), ("rome", -2):
    clock = wrong_clock.WrongClock(Path(DIR, f"{name}.clock"), Path(DIR, "clock.so"))
    clock.boot(wrong_clock.true_oscillator_ns(), 0, 0 if CONTROL else hours * 3600 * 10**9)
    nodes[name] = spawn_node(name, file(name), ["env", *map("=".join, clock.environment.items())])
await_start()
feeds.play()


def answer(port, ends):
    claim = f"a~{zero + ends}"
    return ask(port, f"{claim}~{hmac.new(KEY.encode(), claim.encode(), 'sha256').hexdigest()}/feeds/a/live.m3u8")[0]


until(zero + 8)
given((answer(8080, 3600), answer(8081, 5)) == (200, 401), "the tokens were not judged by the source's date in the first match")
refused = taken = 0
for step in range(170):
    until(zero + 8 + step / 10)
    refused += answer(8080, 3600) == 401
    taken += answer(8081, 5) == 200
verdict(not refused and not taken, f"Oslo refused a good token for {refused / 10} s, and Rome served one that had run out for {taken / 10} s")
