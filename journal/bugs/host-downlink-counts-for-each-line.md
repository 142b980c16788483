# Each line took a host's whole stated downlink

**Found** by an independent check, whose report follows. `tests/cases/lines/host-downlink-counts-for-each-line.py` shows it.

A host's `downlink` is given in full to each of its lines, so with two it is sent up to twice as much, part of it by the costly line.

Promise: NET-7; docs/configuration.md: `downlink` is the most that the host is sent. The host's `uplink` is one cap over all lines (fanout.cpp:199).

Shows: `downlink = "3 Mbps"`, two lines (the second costly), a feed of 4 Mbps: the edge is sent 4.4 Mbps. With one line: 2.3. With `downlink = "4 Mbps"` and loss: 4.5 for 80 s.

Cause: src/core/pull/receiver.cpp:159-162 applies `rates.downlink_bps` to each line by itself, and Choice::add_carriers (src/core/pull/choice.cpp) then adds the lines up.

How often: every run.

**Fix.** The plan of what to ask of whom keeps one account for the host beside each line's, and no second line is added once the host's rate is used up.

**Test.** `PlanTest.TheHostsRateCoversAllItsLinesTogether`. It needs the new field, so only the script was seen to fail without the fix.

**Cost.** A host with two lines that stated the rate of one gets no more than that.
