# A match that was restarted in its source's outage lost its first part

**Found by** an independent check of [the former fix](plan-in-outage-excuses-outage.md), in which it is a hole.

**Showed.** The only source died in a match. While it was down, a plan had the match begin afresh before its first end: 19:00-21:00 became 20:00-22:00.
The frames played before the death, and the outage, were in no row of `--all-matches`.

**Cause.** A report takes times that overlap former ones for a correction. A running source ends the former part at the plan, so that nothing overlaps. Here none ran, and the part kept its planned end.

**Fix.** The source that comes back writes that end (`AirLog::tell_restarted`), if the match was under way at the last word and its new kick-off was still ahead at the plan's date.
It is an ordinary `match` entry. It is dated back to the last word, so that the entry of another feed's source, which saw the plan come, wins.

**Tests.** `billing/delayed-restart-in-outage-erases-first-part` billed 179 of 382 frames and 1.4 s missed before the fix. With it, it billed 345 frames, of which the decoder showed 339, and 16.4 s missed (one run each, on a busy machine).
`PlanInOutageTest` has the rows `Restarted` and `Corrected`. No random test has this trigger.

**Cost.** One more entry in the record. The wire and the record's format are unchanged.

**Left.** The source needs the former table, as before. And the log dates only the table's last change: if the table changes again in the same outage, after the new kick-off, the restart still looks like a correction. That is by reading, and has no script.
