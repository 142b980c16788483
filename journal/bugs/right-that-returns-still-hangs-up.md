# right-that-returns-still-hangs-up

**Found** by an independent check of connectors, on real processes. **It is open.**

**How it showed.** An operator withdraws a taker's right by mistake, and grants it again a second later. The taker's receiver has a latency of 5 s, so the hub has
not yet hung up. It sends the feed again on that connection, and then hangs up all the same, in the new right, on all that the receiver holds.
Right outcome: the receiver stays connected, and gets the pictures from a second after the grant on. With `control` the grant comes after the hang-up.

**Cause,** by reading. Nothing clears `hang_up_at_` in `srt_writer.cpp`, and `review_rights` in `hub_takers.cpp` only dismisses.

`tests/cases/connectors/right-that-returns-still-hangs-up.py` shows it.
