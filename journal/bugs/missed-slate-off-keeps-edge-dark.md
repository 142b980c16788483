# An edge that missed `slate off` comes back late

Found by an independent check of the mend that keeps the match off air under a slate, which caused it.

**Showed.** At latencies of 5 to 8 s, a returning edge lacked pictures for up to 4.8 s.

**Cause.** By reading, `SlateGate::bars` is asked once, when a frame arrives, and not when it is due.

**Fix.** The gate keeps what it bars until that is due, and frees it at `slate off`. Frames from before a slate that did air stay barred.

**Tests.** The script, and `SlateGate.WhatItBarredPlaysIfItHearsOfSlateOffInTime`.

**Wrong guess.** The date of `slate off` would have been exact, but the facts do not keep it.
