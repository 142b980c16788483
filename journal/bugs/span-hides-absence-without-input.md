# A report's span leaves out a source's absence without input

**Found** by an independent check, whose report follows. `tests/cases/account/span-hides-absence-without-input.py` shows it.

Also before (for a site that stays up), and wider with the change (for one that is down): `--from`/`--to` drops the time in which a source without input was down.

**Promise.** docs/operations.md: the feed is owed while a source "has died on air, until the match ends"; REPORT-2 (every second is accounted for); the wall's "counts are the report's".

**How it shows.** In a match the encoder fails, then the only source is down for 28 s, and rome for 25 s of them. The whole has 28.8 s (oslo) and 33.1 s (rome) unrecorded.
Three adjoining spans add up to 4.6 s and 3.1 s; the one inside the outage has 0 for both. Before the change: 28.9 and 5.0 against 4.6 and 0. With `control` they add up.
In a like run the wall had 0 s for rome, and the report 35.1 s.

**Cause (by reading).** src/core/telemetry/account.cpp, FeedRecord::expect_where_untold (18e981d): `last_on_air` is taken from `on_air`, which holds only entries within the asked span.
A span that ends before the feed is back takes the silence for "the end of the match". `between_runs` and `all_on_air.back()` see only the span too.

**How often.** 3 of 3.

**Fix.** What the sources said is kept whole, every conclusion is drawn from all of it, and only the time that is owed is cut to the span. That replaces the "last word before the span" and the uncut copies of some lists.
The same mistake was in four more places: a plain dropout that outlasts the span, an edge that hears nobody after one, frame numbers on either side of a hole in the sources' record, and the reader, which never opened the next day's files.

**Cost.** A report reads one more day, and an edit in that day's files now shows in it. A silence after a match with no `off-air` is owed in a span, as it was in the whole, once the feed has come back.

**Left.** An outage that outlasts the day after the span is still taken for the end of the match.

**Test.** `AsRunTest.WhatIsOwedInASpanGoesByWhatCameBeforeAndAfterItEvenOnAnotherDay` adds up 25 spans in each of six stories.
