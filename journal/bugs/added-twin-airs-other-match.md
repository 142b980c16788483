# added-twin-airs-other-match

**Found** by an independent check of the mends to rights and matches, on real processes of `cc16a2d7`.

**How it showed.** Oslo's only host carries the second of two overlapping matches, and is then granted the first, which displaces nothing. A plan now
adds its twin. Right outcome: both carry the second match. With the argument `control`, the twin is in the plan from the start, though it starts just
as late.

**New: on 4bfc606f both twins carry the same match.** A site carries the second of two overlapping matches, and is granted the first, which rightly
displaces nothing. A plan then adds its twin. The twin airs the *other* match. The status has only the usual warning of a late twin, that its numbers
may differ. 2 of 2 judged runs; the control passes.

**Cause,** by reading: `keep_turns` (core/control/past.cpp) keeps a past only for the edges of the table before the change. A new host gets no
`host/EDGE/past` from its site's other host, and replays the day from today's table.

**Not yet mended.** `tests/cases/matchday/added-twin-airs-other-match.py` shows it.
