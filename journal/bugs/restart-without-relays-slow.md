# With no relay, a far edge's restart took 2.5 s

**Found** by an independent check, whose report follows. `tests/cases/clocks/restart-without-relays-slow.py` shows it.

A far edge that restarts while all relays are down is dark for about 2.5 s, although both sources answer and have the feed all the time.

**Promise.** docs/limits.md: back within 2 s of a restart, given "one server that answers". The manual excepts only a restart of the only source.

**How it shows.** Kill both relays, then kill and start an edge in another region. Paths lose nothing. Its clock locks after 0.7 s, it takes a
source as its parent after 1.8 s, and plays after 2.5 s. The frames between are logged as "the edge was still joining". With the relays left alone it plays after 1.0 to 1.6 s.

**Cause**, by reading. src/core/pull/choice.cpp:179 makes an edge wait `kWaitForRelays` (1,200 ms) after the first offer before it takes a source,
whenever the directory lists a relay. It waits although no relay has answered since the start, and a far handshake and first fetch take another 1.3 s.

**How often.** 12 of 12 restarts, with two relays or four, and once in a random run. Eight took 2.45 to 2.65 s. On an overloaded machine two took
3.6 and 5.1 s and two never played before the run's end; that did not repeat.

**Last release.** It has it too: 2.48 to 2.56 s.

**Fix.** The wait is for a relay that runs and has no feed yet. So an edge that has the list of servers, and no link to any relay on it, waits only
500 ms, in which any relay answers a handshake. The case then played 1.73, 1.72 and 1.73 s after its starts.
