# A site was billed for an outage from before it was planned

**Found by** an independent check of a newcomer's day.

**Showed.** Its statement had 8.3 s as down, from before it existed.

**Cause.** A source whose record is lost may have known of a site, so every earlier absence of the sources was in doubt.

**Fix.** The doubt reaches back only to the last roll call that lacked the site.

**Test.** `OwedTest.ASiteIsNotOwedAnOutageFromBeforeItWasPlanned`, and the script.
