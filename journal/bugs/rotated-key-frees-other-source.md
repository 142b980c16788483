# A rotated key let the other source sign without the lease

**Found by.** A study of the roll, by reading.

**How it showed.** If a source's key was rotated during a split, both sides signed.

**Cause.** Any revocation counted as the source's end.

**Fix.** A rotation does not.

**Test.** `Rotation` in `takeovers`.
