# stalled-pair-loses-frames

**Found** by an independent study of stalls and overload, on real processes. `source-under-quota-spoils-all-feeds` has the same cause.

**How it showed.** Two sources that were stopped a third of the time lost 6 to 10% of their frames, with most of the processor idle. A source under a quota of 75% lost 39%.

**Cause.** A server sends once a turn, from buckets that held 10 ms of its uplink and 8 ms of a child's pace. The allowance for the rest of a stall was lost.

**Fix.** The buckets also keep the time by which the sending came late: up to 50 ms for a line, which is what its queue is taken to hold, and 100 ms for a child. Time for which a host sleeps by choice earns nothing.

**What failed.** The study's patch credited any gap of over 12 ms, to every bucket. A relay that is past its processor then sends more in each turn, which makes the next longer still. In the simulated `full-core` world no edge stayed whole, where 15 must. Leaving out the processor's own bucket was not enough. So a child's bucket gets no credit for the processor time of the host's last turn.

**Cost.** After a stall, a line gets a burst of up to 50 ms.

Both scripts in `tests/cases/overload` show it, as does `RateCap.KeepsTheAllowanceOfAStallUpToALinesQueue`.
