# A former source that came back as the standby darkened a feed

**Found by.** An independent check of the [standing seats](../standing-seats.md), on real processes.

**How it showed.** A plan moved a feed to another source, and a later one added the first as its standby. Sites played 206 of 1,000 pictures. 0.5.0 played all.

**Cause.** The new source signed by the plan's word that all on the roll had left, but made no roll of its own. The later plan took that word back.

**Fix.** Such a source signs a roll for itself alone as soon as it leads.

**Test.** The script `lease/former-source-as-standby-darkens-feed`.
