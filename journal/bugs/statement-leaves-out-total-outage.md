# A statement left out an outage of the whole set

**Found by** an independent check of a newcomer's day.

**Showed.** A taker was dark for 15.1 s, and its gaps came to 2.6 s.

**Cause.** The statement listed three of the account's classes of time, and the account has five that are not played.

**Fix.** It lists all five, and checks before signing that they cover what was owed and not played. The random days then found a gap that was listed across a pause, so that time was there twice. A gap now ends at a pause.

**Test.** `RandomDays` adds up each statement. `Blame.ATimeWithAllNodesDownIsListed`. The script now lists 15.4 s of 15.4.
