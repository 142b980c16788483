# Priority did nothing within a line's stated uplink

**Found** by an independent check, whose report follows. `tests/cases/lines/line-uplink-ignores-priority.py` shows it.

`priority` does nothing within an `uplink` that is stated on a line. The first feed loses frames at every site while the second plays whole.

Promise: NET-23; docs/feeds.md (`priority` works within a stated `uplink`); docs/networks.md, Two lines: a line's `uplink` is "as for a node".

Shows: a source with `lines = [{interface, uplink = "5 Mbps"}]`, `priority = ["a", "b"]` and two feeds of 2.5 Mbps. Every edge misses about 290 of 1,061 frames of a, and none of b.
With the same rate stated for the host, a misses none. Turning `priority` round does not change which feed suffers.

Cause: Host::State::share_rates (src/core/host/host_feeds.cpp:289-291) divides only `settings_.uplink_bps`. Each feed's Uplink takes the line's whole rate (src/core/fanout/uplink.cpp:51, 200),
and the feeds race for it. It is the sending side of line-downlink-counts-for-each-feed.

How often: every run (3 of 3 with that order).

**Fix.** The host divides each line among the feeds that use it, as it did its own rates: by `priority`, and then evenly (`core/host/line_shares.h`). A feed claims a line only while its main supplier is on it, or is silent, so feeds on different lines take nothing from each other.

**Test.** `FeedsTest.TheUplinkOfALineIsSharedByPriority`.

**Cost.** The lesser feed gives way, as the manual says.
