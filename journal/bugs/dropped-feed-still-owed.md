# A feed that left the plan was sometimes still owed

**Found** by an independent check, whose report follows. `tests/cases/account/dropped-feed-still-owed.py` shows it.

Now and then, when `apply` takes a playing feed out of the plan, the report bills a site for all the time until the feed is put back.

**Promise.** docs/operations.md: "nor is a feed that is out of the plan [owed]".

**How it shows.** Plain use, one source, no fault. The feed is out for 6 s, and the site has 7.3 s unrecorded. With a standby that was down for the drop, both sources billed 9.5 s, which ended only by the standby's own `dropped` when it came back.

**Cause** (from one failing record, and by reading). In its closing turn the leader wrote `owed` (repeated) for the site, `roll_call` and `dropped`, all with one date.
`Accountant::changes_for` (src/core/telemetry/account.cpp) keeps one claim for each date, and the site's own overwrites `dropped`, so the site stays owed. In a run that passed, the leader had written `excluded` for it.
`dropped` should win at an equal date, which would mend old records too.

**How often.** It is a race. 1 of 16 runs of this script, 4 of 25 with a fixed wait, and 2 of 7 with the standby down. The control passed 7 of 7.
828c1cc did not bring it in, but leaves it: the last release billed 21.6 s and 17.3 s in like runs.

- **Fix.** At one date, the drop wins over a claim that a site is owed. The report does that, so records that are already stored read rightly too.
- **Test.** `AsRunTest.NorIfTheLeaderRepeatsThatASiteIsOwedInTheTurnInWhichItDropsTheFeed`, which has 32 s unrecorded without the fix. The case shows the race too seldom to prove anything.
- **Cost.** None is known.
- **Left,** as leads of the same check: a standby that was down at the drop, and is later the feed's only source, bills about 30 s with a remark. Old sources report too few frames once a feed has moved to a new one.
