# One frame with no fate held up a site's whole record

An independent check of connectors found `ahead-output-freezes-the-bill` and `removed-channel-freezes-the-bill`. Release 4bfc606f has them too.

**Showed.** A decoder got 300 of 300 pictures, and its site was billed 0%, with all of the match unrecorded.

**Cause.** The edge records frames in order, and waited without limit for the fate of any frame before the last that a receiver held.
But an early output is never given its first frames, and a channel that is removed never tells of its last.

**Fix.** A frame that has waited as long as any output may take to start on it is given up, once every output has answered for a later one. It stays unrecorded, as at a stop.
Billing it as missed would be false after an upgrade, where the old process sent it.

**Cost.** Those few frames are unrecorded, and the entries after them come up to 6 s later.

**Tests.** `OwnEntriesTest.AFrameThatNoOutputAnswersForHoldsUpNoLaterOne`, and the two scripts.
