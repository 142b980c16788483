# Undoing the grant of a feed took the matches on it

Found by an independent check of rights.

**Showed.** After a line-up, `withdraw world oslo` also took the final, without a word: 0 of 60 frames.

**Cause.** One command had two meanings.

**Fix.** If the holder has both, it names the matches and needs `--force`. `--keep-matches` takes only the grants. To take only those by default would have let an urgent blackout say `Done` and leave the match on.

**Test.** `rights/undoing-a-grant-takes-bought-matches`.
