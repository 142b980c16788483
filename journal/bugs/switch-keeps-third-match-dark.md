# A switch between two matches kept a third off the channel

Found by an independent check of suspected bugs.

**Showed.** Of three bought matches that overlapped, the channel was switched from the first to the second. It then showed 0 of 450 frames of the third.

**Cause.** Every switch was a blackout of all that had kicked off.

**Fix.** A switch to a match bars only the one that it leaves. Servers work out a rights file's stored past by the old rule still, since 0.5.0 and old logs must come to the same bytes. So such a file, if it drops the first two matches, can still end the third. A flag in each switch would have changed every format that holds a `Turn`.

**Test.** `suspects/switch-keeps-third-match-dark`, and the random days of `lab/schedule`, whose model has the new rule.
