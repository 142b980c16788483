# A hub with 100 takers and 48 feeds grew by 85 MB a second

**Found by** a review, and shown by an independent check.

**Cause.** The collectors' thread counted all desks for each inbox, which is 230 million steps a second there. It fell behind, and its queue kept every inbox.

**Fix.** The count is kept. Beyond 1,024 inboxes, a desk's next joins its last, and only the record's entries are kept of the earlier one.

**Test.** `InboxQueue.DoesNotGrowWithTimeAndLosesNoEntryOrAbsence`. In the script the hub went from 340 to 405 MB in 30 s, where it had reached 2.8 GB.

**Left.** Each pair of a taker and a feed still has a collector, and ticks ten times a second on the feeds' thread.
