# An edge with a fast date dropped its undelivered entries

**Found by** an independent check, on real processes.

**Showed.** An edge whose date was a month ahead restarted while its source was down. It had played 539 frames of the match, and the source's report had 300.

**Cause.** At a start, entries were given up once they were 14 days old, by the host's own date.

**Fix.** They are old only if another undelivered entry's signed date says so too. The report had 539.

**Test.** The script of this name.

**Cost.** Entries that no source will take are offered at each start, until a start finds newer ones beside them.
