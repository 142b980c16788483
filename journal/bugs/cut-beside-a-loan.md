# A cut beside a loan lacked its keyframe, or aired lent pictures again

**Found** by an independent check of the inputs, on real processes, with one leg of a hot pair's leader failing.
`feedin/backup-encoder-cuts-in-without-keyframe` aired 38 pictures that no decoder could show, and `feedin/lent-pictures-play-twice` aired 15 twice.

**Cause.** The legs knew nothing of loans. They cut to a fallback after 300 ms, while the standby was lending the same stream whole. The splicer then dropped what the loan had overtaken,
keyframe included, and knew lent pictures only by a hash that holds their stamp, which another muxer changes.

**Fix.** A leg is not left while a loan stands in for it, and a cut takes a keyframe from after the loan. Where the two still meet, the splicer knows a lent picture
by its content too, and a cut whose keyframe it passes over goes on from the next.

**Tests.** Both scripts now play one stream with no cut. `TwoLegs.AreNotLeftWhileALoanStandsIn` and `SplicerAtACut.*`.

**Cost.** If the loan ends too, the cut comes 300 ms after that, and not 300 ms after the leg's failure.
