# One `plan` or `admit` in a wrong year locked nodes out

Found by an independent check of the operator's tools.

**Cause.** A node took any source's key for expired that ended before its own was issued, and every renewal kept the wrong date of
issue.

**Fix.** The date of issue only orders keys. It counts against a source just as far as the host's own date bears it out. Under a
date that is behind, `plan` gives no key an earlier end than the last.

**Test.** `GuardTest.AKeyThatWasMadeInAWrongYearEndsNoSourcesKey`.
