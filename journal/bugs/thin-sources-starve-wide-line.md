# One source's thin uplink was taken for a relay's own line

**Found** by an independent check, whose report follows. `tests/cases/lines/thin-sources-starve-wide-line.py` shows it.

F, NEW WITH THE CHANGE (4209abf): a host that takes feeds from several servers with thin uplinks takes one of those uplinks for its own line, and divides it among all feeds.

**Promise.** NET-1 (99.9% if each line has 1.4 feeds), NET-22, B4. Plain use: no fault, no loss, no stated rate.

**How it shows.** Four stadiums, each a source with one 2.2 Mbps feed and an uplink of 4.4 Mbps (tbf). One relay and one edge, with no limit on their lines.
The edge misses 14 to 29% of every feed ("not received in time"), and the relay logs "the path from source-d is too thin for the feed".

**Cause** (by reading). src/core/host/line_shares.cpp:24. Each feed's gauge shows its own source's uplink. Because the paths differ, `only_path` is reset, so the guard at
line 29 does not apply, and the widest single path (4.4 Mbps) is shared among feeds that need 9. That the line is bringing more than that at the time is not looked at.
Feeds with no gauge are also skipped, though they are counted in the shares.

**How often.** 3 of 3 (load average 40 to 60 on other cores); the program from before misses 0 (1 of 1), and so does the control. With uplinks of 5.5 Mbps one run had the false warning alone.
The emulator in cases/hosts hid it on the busy machine, since it bunches packets; so the script (for cases/) uses ifb and tbf.

**Fix.** Only edges divide a measured line, and never by a rate that would starve the feeds together. The simulated figures of [the fix that caused this](feeds-flood-thin-line.md) are unchanged.

**Test.** `LineShares.TheUplinkOfOneOfSeveralServersIsNotTakenForTheLine`. It needs the new function, so only the script was seen to fail without the fix.

**What failed.** Believing only a rate that leaves each feed its comfortable need missed 808 frames in 16 seeds on a line of 1.5 feeds, where this misses none.

**Left.** By reading, an edge whose feeds come from several servers, each just able to carry them all, is held to what one carries. Feeds still flood a line of under 1.15 times their sum, and a relay's.
