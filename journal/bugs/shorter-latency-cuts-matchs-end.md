# A latency that was shortened near a match's end cut that end off

Found by an independent check of connectors.

**Showed.** Going from 4 s to 1.2 s just after the end cost a site with a right to the match its last 74 frames, with no gap logged.

**Cause.** A right lasts until its last frame has played. That time came from the newest beacon's latency, though the frames in hand had the older one.

**Fix.** It comes from the longest latency of any frame that is yet to play (`LatencyInHand`).

**Tests.** `LatencyInHand.CoversEveryFrameThatIsYetToPlayAndThenFalls`. Only the script shows that the host uses it.

**Cost.** A timed right that ends within half a second of the last such frame may end that much sooner. Not measured.
