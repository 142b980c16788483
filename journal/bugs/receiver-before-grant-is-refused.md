# A receiver that called before its grant was refused

Found by an independent check of hubs.

**Showed.** It did not call again, and got 0 of 200 frames.

**Cause.** A hub had streams only for feeds that its file did not seal.

**Fix.** No feed is sealed from a hub, unless it has a `public_key` and so may be another company's. It costs an idle stream for each taker and feed. In a plan of over 64 feeds, a hub still needs `takes` for that.

**Test.** `hubs/receiver-before-grant-is-refused`.
