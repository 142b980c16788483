# stale-relay-darkens-channels

**Found** by an independent check under load, on real processes.

**How it showed.** A set has two sources and a relay. The relay loses its paths to the sources for 16 s, and the edges draw the feed from the sources.
Meanwhile an operator gives eight commands, a second apart, none of which bears on any channel. Right outcome: each channel gets the frames that the
feed's own output gets, since its edge is in touch with both sources. In `control` the relay keeps its paths.

**Cause.** An edge spares a source's uplink by waiting 2 s for a relay to bring an entry. Each new entry began that wait again, and any relay counted,
however far behind. Since frames name the log, the edge then held them. This was a regression.

**Fix.** The wait counts from the first entry that the edge lacks, and only for a relay that is not behind the edge itself.

**Left.** The first command after the relay is cut off still reaches the edge 2 s late, of its 3 s of notice.

`Recovery.AnEdgeKeepsUpWithARunOfCommandsBesideARelayThatIsBehind` and `tests/cases/decisions/stale-relay-darkens-channels.py` show it.
