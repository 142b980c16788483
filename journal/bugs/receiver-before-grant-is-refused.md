# A receiver that called before its grant was refused

Found by an independent check of hubs.

**Showed.** It did not call again, and got 0 of 200 frames.

**Cause.** A hub had streams only for feeds that its file did not seal.

**Fix.** No feed is sealed from a hub, unless it has a `public_key` and so may be another company's. It costs an idle stream for each taker and feed. With 48 feeds and a right to one, an idle hub of 20 takers went from 35 to 73 MB and from 4.0 to 4.6% of a core. One of 256 went from 57 to 635 MB and from 13 to 87% (one run each, on a busy machine).
So a hub of over 2,048 such pairs, or in a plan of over 64 feeds, does this only for the feeds in its `takes`. Holding unknown streams' callers at the port would lift that, and was not tried.

**Test.** `hubs/receiver-before-grant-is-refused`.
