# While a dead host was being replaced, its outage was not billed

**Found** by an independent check of the operator's tools. The site showed as revoked, and 3 s of a 23 s outage were billed. The cause, the fix and the test are those of
[rotated-site-down-is-excused](rotated-site-down-is-excused.md).
