# A source that was cut off billed by the old rights

**Found by** an independent check of the core, 2 times of 2. 0.3.0 has it too.

**Showed.** The only source ran on, cut off, while relays confirmed a withdrawal and a grant. Of 18 s after that, the site that had lost the feed was charged all, and the one that had gained it none.

**Cause.** The source dates terms by when it hears of them. An edge's word counted only for time in which no source was recording.

**Fix.** Where the log's date shows that the source heard over 5 s late, the change counts from when the edge heard, if that agrees with the date (`as_heard_first` in src/core/account/owed.cpp).

**Tests.** The script of this name, which now charges 0 s and 18 s, and the two of `OwedTest` on a cut-off source.

**Cost.** No frames, and no change to what is recorded.

**Left,** by reading. Terms carry only the date of the last change, so an edge's word on one over 5 s earlier in the same cut does not count. Nor is there any word from an edge that was cut off too.
