# A stall across a cut left a hole in the as-aired recording

**Found by** an independent check of connectors.

**Showed.** 91 and 96 frames were lost in six cuts, with no `output_gap`.

**Cause.** After a stall each feed wrote its whole backlog in turn, and the switcher needs frames in order of time.

**Fix.** Late frames beside a cut wait until every feed has been advanced, and are then judged in order.

**Tests.** `connectors/stall-at-cut-holes-recording`, `SiteChannel.AStallAcrossACutLosesNoFrameWhicheverFeedComesFirst`.

**Cost.** Those frames, and any that falls due meanwhile, wait for the host's next turn. Away from a cut nothing waits, or the backup thread would depend on the one that it backs up.
