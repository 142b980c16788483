# A first leg that fell behind took the feed from a perfect second one

- **Found by** an independent check of the clients: 264 of 1,440 frames were lost while a queue grew to 3 s.
- **Cause.** Once it was a second behind, it passed for a first stream that had come back.
- **Fix.** That of [slow-leg-repeats-opening](slow-leg-repeats-opening.md), which was already made: a leg that is behind never takes over.
- **Test.** `TwoLegs.TheFirstFallsBehindInAQueueAndDelaysNothing`. `tests/cases/inputs/congested-leg-takes-the-lead.py` shows it too.
- **Cost.** None.
