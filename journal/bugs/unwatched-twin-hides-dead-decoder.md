# A twin that nobody watched hid a dead decoder

**Found by** a reading of this journal ([no-output-billed-as-played](no-output-billed-as-played.md)).

**Showed.** By reading only. A site whose decoder got nothing was billed in full if its other host had only `[viewers]`.

**Cause.** Frames on offer count as played at a host with no other output, and any host's frame counts for the site.

**Fix.** Such frames are marked, and do not cover a time in which no output of another host took its frames.

**Test.** `OwnEntriesTest.NorDoTheyHideOneAtTheSitesOtherHost`.

**Left.** They still cover a time in which the other host was down.
