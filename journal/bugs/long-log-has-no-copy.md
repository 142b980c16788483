# long-log-has-no-copy

**Found** by an independent check of the mends to the keepers, on real processes.

**How it showed.** A set's only server is its source. Its log has grown past 1.9 MB, here by large groups. Rome's right is then withdrawn, which says
`Done`. The source loses its state folder and restarts, with its own key. Both edges run all the time. Right outcome: a `Done` of an only server is at
an edge too, so the source gets its log back, lists no right of Rome's, and takes commands. With the argument `control`, the groups are small.

**Shown.** 2 of 2; the control passes. The confirmed withdrawal is gone from the only log, `controls` lists Rome's right again, and commands are
refused. Rome itself stayed dark. The last release loses it too, and goes on saying `Done`, but did not promise this. By the manual's figures, a plan
of about 5,000 sites is that long by itself.

**Cause.** `Copies::sealed` (copies.cpp) returns nothing above `kLongestCopy`, 1.9 MB. `Copies::leave` still sets `sent`, and `Copies::tick` turns
that into `received`, since nothing is being sent. So `Copies::awaited` confirms a copy that was never made.

**Not yet mended.** `tests/cases/decisions/long-log-has-no-copy.py` shows it.
