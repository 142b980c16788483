# match-end-parts-twins-hls

**Found** by an independent check of the whole cluster under load, on real processes of `4bfc606f`.

**How it showed.** After a switch to a match's own feed, twins stopped on different frames and named later segments differently.

**Cause.** A switch's turn had no end, so each edge's timer stopped it.

**Fix.** The turn ends with the right, by the frames' dates. See [the design](../schedule.md).

**Tests.** `tests/cases/record/match-end-parts-twins-hls.py`, and `RandomDays.*` in lab/schedule.
