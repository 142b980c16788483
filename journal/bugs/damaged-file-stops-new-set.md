# damaged-file-stops-new-set

**Found** by an independent check of the mends to the keepers, on real processes.

**How it showed.** A planned set of three servers has had no command yet. One relay's file of decisions is cut short, and the relay restarts. All
three servers run. A command at that relay is refused with "this set has had a log". So is every later one, at the healthy source too, and `apply`.
Right outcome: one damaged disk costs nothing, since every server answers and none has had keepers. With the argument `control`, the file is deleted
instead.

**Shown.** 3 of 3 at a relay, 1 of 1 at the source. The control and the last release pass: **a regression**. The admitting key and
`apply` are refused too, with all servers up.

**Cause.** `Console::take_up` (console.cpp) notes an empty `LogMark` for a damaged file, even one that held only the rights file's unvoted entry.
`Census::objection_to_beginning` refuses while fewer than two servers are named in the mark, which an empty mark can never satisfy. The mark then
spreads by `kAskSeating` and by answers: `.begun` files appeared beside the healthy source's key and the admitting key.

**Fix.** A mark that names no server counts as naming all, so the log begins once all have answered without one.

`tests/cases/decisions/damaged-file-stops-new-set.py` shows it.
