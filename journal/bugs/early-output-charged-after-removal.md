# An early output was charged after it was taken away

**Found** by an independent check, whose report follows. `tests/cases/account/early-output-charged-after-removal.py` shows it.

New with 0b9327b: an output that leaves over 2 s early (`ahead=1` or `offset`) is charged for all the time after it was taken away.

**Promise.** docs/operations.md: "An output is charged only while its edge has it."

**How it shows.** The feed's latency is 4 s. A reload removes `srt://...?latency=2500&ahead=1`, or `udp://...?offset=-2500ms` (`udp`). Its row then has 20.3 s unrecorded, up to the end of the feed, and
the 90 frames of a freeze that came 14 s after it had gone.

**Cause** (by reading). The list without the output is dated by the frame at its deadline (`OwnEntries::tick`), but an early output has played later frames by then. `Accountant::times_without` lets a run that ends more than
`kUnseenPause`, 2 s, after a list overrule that list. An offset may be -5 s. The next list comes an hour later.

**How often.** 3 of 3, `udp` 1 of 1; the control passes. A build of 0b9327b's parent passes both ways. The last release fails, since it had no lists at all.

**Fix.** The cause was as read, and a restart without the output does the same. After each change of its list, and at a start, an edge repeats the list every second until
it is dated within 1.5 s of the change itself, as no output can have had a frame that was captured later. Only the lists that the output really outlasted are then overruled.

**Test.** `OutputLog.AnEarlyOutputIsNotOwedOnceItIsTakenAway`, for outputs up to 7.9 s early.

**Cost.** One more entry for each second of latency beyond 1.5 s, at each change. None at the default latency.

**Left.** Records that were written before this read as they did. If the edge stops within those seconds, the output is owed until the next start.
