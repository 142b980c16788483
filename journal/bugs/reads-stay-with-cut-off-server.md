# The API read from a server that was cut off

**Found by** an independent check of billing and the API.

**Showed.** 15 s after `extend` was done, `matches` and `schedule` gave the old end, with the present date.

**Cause.** It stayed with one server for as long as that answered.

**Fix.** A read asks the other servers for their heads, at most twice a second, and moves to one that is ahead.
Two other ways were weighed and not built. To settle every read would start a round of votes twice a second, against real changes. To refuse whenever a server hears too few keepers would end all reads just when most servers are down.

**Test.** `billing/reads-stay-with-cut-off-server`.

**Cost.** A visit to each server for a read, and a wait of up to 0.5 s for one that is far away or newly dead. Changes do not wait for it, except `reload` and `drain`.

**Left.** If every server that the API reaches is cut off from the keepers, its reads are still old, and only their `entry` shows it.
