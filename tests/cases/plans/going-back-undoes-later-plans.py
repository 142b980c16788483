#!/usr/bin/env python3
"""A plan gives rome a `downlink`, which waits for a restart. A later plan replaces its viewers' leaked token and moves its decoder, and both take effect at once.
Then rome is restarted, with its status port moved by the first plan to one that another program holds.
Right outcome: a host that refuses "keeps its last settings", so the leaked token stays refused and the new decoder plays.
With the argument `control`, the port is free."""
import socket
import time
import urllib.error
import urllib.request

from tests.rig.case import CONTROL, given, verdict
from tests.rig.loopback.decoders import Sink, gets, playing
from tests.rig.loopback.desk import apply, await_start, deploy, log, start, stop
from tests.rig.loopback.encoders import encode_clip
from tests.rig.loopback.plans import plan

LEAKED, FRESH = "the-token-that-leaked", "the-token-that-is-new"


def with_token(token, more="", port=6001):
    return plan(rome=f', viewers = {{ listen = "127.0.0.1:8080", tokens = ["{token}"] }}{more}', port=port)


def needing_restart(token, port):
    return with_token(token, ', downlink = "50 Mbps"', port).replace("7083", "7090")


def answer_to(token):
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:8080/{token}/feeds/final/live.ts", timeout=5) as answer:
            return answer.status
    except urllib.error.HTTPError as error:
        return error.code


former, decoder = Sink(6001), Sink(6002)
other_program = None if CONTROL else socket.create_server(("127.0.0.1", 7090))
start(*deploy(with_token(LEAKED)))
await_start()
encode_clip(50, 5000)
playing(former)
apply(needing_restart(LEAKED, 6001))
apply(needing_restart(FRESH, 6002))
playing(decoder)
# Longer than any trial of a plan.
time.sleep(17)
given((answer_to(LEAKED), answer_to(FRESH)) == (401, 200), "the second plan did not take effect")
stop("rome")
start("rome")
time.sleep(6)
old, new = gets(2, former, decoder)
leaked, fresh = answer_to(LEAKED), answer_to(FRESH)
verdict(new and not old and leaked == 401,
        f"after the restart, the leaked token gets {leaked} and the new one {fresh}; in 2 s the former decoder got {old} bytes and the present one {new}; "
        f"rome logged {[event['message'] for event in log('rome', 'plan_refused')]}")
