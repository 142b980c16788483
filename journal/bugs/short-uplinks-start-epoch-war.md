# Two sources with short uplinks take the lead from each other without end (open)

**Found** by an independent check of sources. `tests/cases/sources/short-uplinks-start-epoch-war.py` shows it, with no fault: the first of four feeds lost 802 of 1,440 frames, and its lead was taken 18 times.
One source alone loses none of it. 0.3.0 lost 829.

**Cause.** Partly traced. A small simulation shows the same war. Each takeover that we read was for "too little of the last source's feed gets through": first of a feed that had no room, and within a second of all four.
`LeaderWatch::reason_to_lead` asks neither whether the feed gave way on purpose, nor whether this source has room for it.

**What failed.** In [a trial](../trials/no-lead-beyond-the-uplink.patch), which has that scenario too, a source neither signed spares nor led for that reason if its stated uplink had no room for the feed behind the earlier ones.
That ended the war over the last two feeds, but not over the first two. In one run of the script the first feed still lost 579 frames, and its lead was taken 28 times.
In five simulated seeds it lost 0, 491, 644, 0 and 396 of 1,200 at the worst edge; the first seed lost 904 before. What the rule costs elsewhere was not measured, so it was not kept.

**Next.** We guess that, once a feed that only just fits has changed leader, the backlog looks like a thin line to the other source, which takes it back.
