# A feed that only waited was billed as played beside a taker

**Found by** an independent check of the API and the reports.

**Showed.** A channel's site had 375 frames and 100% of a match that its decoder never got.

**Cause.** The channel reported standby only if the feed had no other output, and a taker's counted as one. The edge then passed for one that serves only takers.

**Fix.** Only outputs that name no site are the site's own.

**Test.** The script.
