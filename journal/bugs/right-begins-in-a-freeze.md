# A right that began while the source was frozen cost the site nothing

**Found by** the seeded test of the report against the decoders.

**Showed.** It lacked 254 frames that it was owed, and had 0 missed and 0 s unrecorded.

**Cause.** The source dated the right by when it noticed it.

**Fix.** After a freeze it looks up when the right turned.

**Test.** `TelemetryTest.ARightThatBeginsWhileTheSourceIsFrozenIsOwedFromThen`.
