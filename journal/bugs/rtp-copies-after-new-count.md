# Late RTP copies cost 2 s of a sound feed each time the sender renumbered

**Found** by an independent check of [the fix for late copies](rtp-late-copies-splice.md), in which it was a hole.

**Cause.** Copies were known by their place in the present count, and a new count forgot the old one. Its copies then looked ahead, and a leap ahead was followed at once.

**Fix.** A copy is known by its source, number, stamp and payload, whatever the count (`input/recent_packets.h`). A leap ahead now waits for 100 ms of silence too, since it may be
a packet of the old count that the fast path lost. The test of jumps allows that wait, and wants the same bytes.

**Test.** `Rtp.WhatASlowPathStillBringsOfAnOldCountChangesNothing`. It also showed that a count which went back by just the ten seconds of memory was dropped as out of order.

**Cost.** Up to 4 MB for each RTP input or RIST flow.
