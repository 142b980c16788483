# Each feed took a line's whole stated downlink

**Found** by an independent check, whose report follows. `tests/cases/lines/line-downlink-counts-for-each-feed.py` shows it.

A line's `downlink` is given in full to every feed, and `priority` does nothing within it.

Promise: NET-7 (`downlink` is the most that is sent), NET-23; docs/networks.md, Two lines: a line's "`uplink`, `downlink` ... are as for a node". The manual's own example states one on a costly LTE line.

Shows: three feeds of 2.5 Mbps and `lines = [{interface, downlink = "4 Mbps"}]`: the edge is sent 8.2 Mbps. With the same rate stated for the host: 3.2, and the first feed whole.
With two feeds and loss, a costly second line that states 4 Mbps carried 4.8 to 5.7 once the first failed.

Cause: src/core/pull/receiver.cpp:159-162. Each feed's Receiver limits itself to the line's whole `downlink_bps`. Host::State::share_rates (src/core/host/host_feeds.cpp:294) divides only the host's rate among feeds.
By reading, Uplink::line_bps (src/core/fanout/uplink.cpp:51) likewise admits each feed's children by the line's whole `uplink`; the bytes sent did keep to it (9.5 of 10 Mbps).

How often: every run.

**Fix.** The host divides each line among the feeds that use it, as it did its own rates: by `priority`, and then evenly (`core/host/line_shares.h`). A feed claims a line only while its main supplier is on it, or is silent, so feeds on different lines take nothing from each other.

**Test.** `FeedsTest.TheDownlinkOfALineIsSharedByPriority`.

**Cost.** Feeds that do not fit a line's stated rate now give way.
