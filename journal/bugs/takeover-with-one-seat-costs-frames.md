# A leader's death cost 0.7 s where each source had uplink for one far relay

**Found** by an independent check of the record. `tests/cases/sources/takeover-with-one-seat-costs-frames.py` shows it.

**How it showed.** 15 of 15 deaths cost both sites 34 to 49 frames.

**Cause.** The leader had no room for the standby, which therefore drew the feed from the one seated relay. No node takes a backup whose path runs through itself, so that
relay had none. It asked for spares only once the standby had offered them, a long round trip later, and the backlog could not drain through the narrow uplink.

**Fix.** A relay that draws from the leader and has no other backup takes the standby below it.

**Test.** `OneSeat.ALeadersDeathCostsAtMostTwelveFrames`. In a longer form of its scenario 9 of 12 seeds lost 25 to 39 frames (simulated).

**Cost.** A standing order at the standby.

**What failed.** The first guess was the seating's pace. And at first any relay of the leader's could take such a standby, even in place of another backup. `worlds feeds
--seed 5` then lost 611 frames where it had lost none.
