# A long SRT latency lost the last entry of a match

**Found by** a review, and shown by an independent check of hubs.

**Showed.** A receiver got 348 of 350 frames, and its statement had 123 played.

**Cause.** A taker was asked three times whether it was over, and its own tick changed the answer. So it was erased without being stopped.

**Fix.** It is asked once, and always stopped before it goes.

**Test.** The script: 494 played, and 494 got.
