# large-plan-is-refused

**Found** by an independent check of sizes and bad input, on real processes.

**How it showed.** A plan has 10,000 sites in 100 groups, with 1,000 matches. Each site has one line, with its region and its decoder's address. Right
outcome: rights work at 10,000 sites and 1,000 matches, and a feed may have 16,384 hosts, so `plan --check` takes it. With the argument `control`, it
has 2,000 sites.

**Cause.** No file could be over 1 MiB.

**Fix.** It may be 16 MiB, which is 1 kB for each of the most hosts that a feed may have.

`ReadText.GivesWhatAnEditorShows` and `tests/cases/stress/large-plan-is-refused.py` show it.
