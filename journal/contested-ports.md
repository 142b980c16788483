# Two feeds on one port

**The problem.** `plan`, `check` and `reload` accepted two listeners on one port if their URLs differed in any option. One had the port, and the other tried
for it every second. A reload that changed the first one's latency closed it for a moment, and the second took it. An independent check then saw the match's decoder
lack 25 of 25 frames, while the other feed's got all 25. Rights go by the feed, so that shows a match to sites that have not bought it.

| option | verdict |
| --- | --- |
| Choose the feed by SRT's stream id | Wanted, but it is a feature, and does nothing for UDP or for equal ids |
| At run time, keep a port for the feed that had it | A restart still draws lots, and one feed stays dark with a valid plan |
| Refuse with `may_collide`, which was there | It means "close one before opening the other", and is true of two groups on one port, or two addresses. Those are ordinary |
| Refuse what the kernel would refuse to bind, by the URLs alone | **Chosen:** `StreamUrl::port_contested_with` |

The rule counts FEC's and RIST's further ports exactly, so `rtp://:9000?fec=1` stands beside `udp://:9001`. Unicast inputs with `reuse=1` are refused
although they can bind, since the kernel gives every datagram to only one of them.

**Names.** A plan is checked on another machine, and reading a file looks up no name. So a name may stand for any address, and two listeners on one port need
their addresses in numbers. That refuses some files that worked, such as two groups by name. The other choice was to let `localhost` beside `127.0.0.1` through.

**Stored plans.** To refuse a part that 0.4.0 stored would send the host back to its own file at its next start, and undo the whole plan. So a stored part loses only the contested
URLs. Both go: to keep the first would give it the second's encoder.
