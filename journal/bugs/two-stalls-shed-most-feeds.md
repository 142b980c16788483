# two-stalls-shed-most-feeds

**Found** by an independent study of stalls and overload, on real processes.

**How it showed.** A source that used a sixth of a core was stopped for 60 ms and then for 250 ms. It shed most of its feeds for seconds.

**Cause.** Four turns of growing length passed for a runaway, whatever had made them long.

**Fix.** A turn in which the thread had no processor for most of the time starts that count afresh.

**What failed.** Deleting the rule, as the study advised, lets a source's turns pass 500 ms in a sudden overload. It needs bounded turns first. Our first try measured only the time from a turn's start, and missed a stall just before it.

`Shedding.NorDoStallsInARow` and `tests/cases/overload/two-stalls-shed-most-feeds.py` show it.
