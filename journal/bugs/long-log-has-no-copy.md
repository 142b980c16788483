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

**Fix.** A log is sealed in volumes of about 2 MB. An edge is sent each once for a link, and with each change only what follows the last. Edges give
long copies back one at a time, which bounds the source's memory. The same mistake counted a letter that had timed out as received; it is now sent
again.

**Cost.** After a restart the source sends the whole log to up to three edges again. An edge of 0.3.0 holds no volumes, so with only those a long
log's changes end as `unknown`.

**Not chosen.** A higher limit alone would send up to 96 MB to three edges at each command.

`Recovery.AnOnlyServerGetsALongLogBackAndAChangeSendsLittleOfIt`, `Recovery.ACopyThatNeverArrivesConfirmsNothing` and
`tests/cases/decisions/long-log-has-no-copy.py` show it.
