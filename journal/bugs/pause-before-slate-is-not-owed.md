# The dark second before a slate was not owed

**Found by** an independent check of a newcomer's day.

**Showed.** Three failures of the encoder left 2.8 s as `not_owed_seconds`, which the same statement listed as `ours`.

**Cause.** A source dates its slate from the last picture of the match, and all missed time within a slate was excused.

**Fix.** Only the slate's own frames are excused. The change is in the account, so stored records are counted rightly too.

**Test.** `OwnEntriesTest.ThePauseBeforeASlateIsMissedTimeOfTheMatch`, and the script.
