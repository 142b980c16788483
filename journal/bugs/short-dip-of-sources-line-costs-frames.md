# A short dip of the source's line cost more than a cut

Found by an independent check of transport.

**Showed.** A dip of 0.3 s cost every site up to 62 frames, and a full cut two at most.

**Cause.** The source took the dip's rate for its limit just as the dip ended, and kept to it for over a second.

**Fix.** A leading source takes no limit that is too low for its feeds until that has outlasted a dropout. The script then missed no frame
in eight dips.

**Tests.** `PartialFault.AShortDipOfTheSourcesLineCostsNoMoreThanADropout` and `NorWithSeveralFeeds`, and the script of this name.

**Cost.** [Partial faults](../partial-faults.md) has the figures, what failed and the wrong guesses.
