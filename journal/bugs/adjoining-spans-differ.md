# Adjoining spans of a report did not always add up

**Found** by an independent check, which cut the records of runs with random edits of the plan at 425 places. 15 sums were off. It looked at two:

- A site's second host had been removed some seconds before a gap. The whole had 3 frames missed; the two spans had none missed, and 0.15 s unrecorded.
- The cut lay in a time when that source did not have the feed. The whole had 102.6 s unrecorded; the spans had 0 and 63.2 s.

It also removed 52 files of a record together with their seals. Twice the report changed and stayed `sealed`. Both files were the newest at a source whose key,
by reading, had changed while it was stopped, so the file before could not name them.

These are leads: there is no script, no cause was traced, and no fix has been tried.

**The spans are mended.** The account cut to the span before it reasoned. It now classifies every moment first ([difference-of-sets](../difference-of-sets.md)), and `Account.AnyTwoAdjoiningSpansOfAnyRecordAddUpToTheWhole` holds it to that. The removed file is still open. It cannot be seen from that folder alone; another node's record could show a start that this one lacks.

**The removed file is mended too,** and from that folder alone, by [a signed head](../difference-of-sets.md#the-head-of-a-record).
