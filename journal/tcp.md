# Sites that pass only TCP

## The problem

Some takers and many shops pass nothing but TCP 443, or only an HTTP proxy. Their edge never started. An independent check carried the unchanged datagrams through tinyproxy with a script, and played 1.2 Mbps for 45 s, once.

## Options

| design | why, or why not |
| --- | --- |
| TCP as one more line of the host | Lines are checked all the time, so every edge would hold connections that it never needs, and an idle tunnel would show as a dead line |
| TLS read and written on the host's thread | It would share the port's batches, keys and threads, and a stalled handshake would be on the feed's path |
| WebSocket | It would pass proxies that open TLS and insist on HTTP. A message for each datagram is a system call for each. Worth adding if such a site appears |
| **A thread at each end, joined to the node's port by loopback UDP** | The node sees only a new address, which it handles already. A slow stream fills a socket and drops, which looks like a thin line. Chosen |

Only the last was built. It costs two more system calls for each datagram at each end, which is why a relay keeps at most 1,000 callers.

To learn that UDP is back needs no new message. One datagram in a while goes by UDP, the server challenges that address, and the challenge is the proof of both directions.
While the tunnels bring nothing either, half of the datagrams go each way, since that is also what an ordinary outage looks like.

## What it bears

`python3 -m bench.tcp_line 8 ROUND_TRIP LOSS CONTROL`: real processes, 8.7 Mbps, 1.2 s, one run of 1,500 frames each, on a busy machine. A site on UDP beside it missed none in any run, and the two were at most 7.0 ms apart.

| round trip | loss each way | missed with BBR | missed with CUBIC |
| --- | --- | --- | --- |
| 30 ms | none; 0.02% | 0; not run | not run; 0 |
| 30 ms | 0.1% | 0 | 9 |
| 30 ms | 0.5% | 0 | 1,150 |
| 30 ms | 2%; 5% | 0; 0 | not run |
| 100 ms | none; 0.02% | 0; not run | 0; 0 |
| 100 ms | 0.1% | 0 | 890 |
| 100 ms | 0.5%; 2%; 5% | 0; 0; 0 | not run |
| 200 ms | none; 0.1%; 0.5%; 2% | 0; 0; 0; 0 | not run |
| 300 ms | 0.1% | 0 | not run |

The first nine runs all passed, which I had not expected. The machine's default was BBR. So a tunnel now asks for that. A proxy ends the TCP connection, and its own control then counts for the last hop.
No run found BBR's limit, and bursts of loss were not tried.

In `tests/cases/hosts/site-behind-a-proxy.py`, UDP's stopping in mid-match cost 33 frames at 25 fps. The return to UDP, the upgrade of the edge and of a relay, and a relay's death cost none.

## An independent check

With one feed and one edge, no frame was lost by 24 callers that sent garbage or nothing, by reloads, `apply`, a relay's restart or a frozen relay. It found three faults of wording, now mended:
the doctor said that a node which played by TCP would get no feed, each refused try of UDP was logged, and `tcp_failed` named both ports. A reload with a wrong proxy password drops the working tunnels, and that is left.
