# Two final statements of one match differed

**Found by** an independent check of suspected bugs.

**Showed.** A site's line failed at full time. One final statement said 84.7%, and a later one 100%. A check of the wall also found a gap that was dated 22 s after its statement.

**Cause.** `final` went by the date alone, and the time whose entries were on their way reached into the future.

**Fix.** A statement waits for each host that has fallen silent in time that the site lacked. The random days showed two more things that can still come: the numbers of a stall that has not ended, and the return of an input that fell silent within a span.
Nothing after the present is unknown any more.

**Test.** `RandomDays` makes each statement 20 s after the match and again a minute later. `Statement.IsNotFinalWhileAHostMayHandInEntries`, and the script.

**Cost.** A statement of a site that never came is not final until its host is revoked. It has its availability all the same.
