# An edge that reboots as a download ends is dark until its upload ends too (open)

**Found** by an independent check of [route-and-queue-lock-wrong](route-and-queue-lock-wrong.md), whose rule about two high directions causes it. `tests/cases/clocks/reboot-after-download-stays-dark.py` shows it,
in 4 of that check's 5 runs: the edge is back after 24 s, when the upload ends. Before the rule it locked rightly in 1 to 3 s.

**Cause.** The peers last saw both directions high, and the upload's queue alone leaves room for the way in's old height. A way in that has cleared then gives the same packets as one that rests where it was.

**Tried.** With the rule undone the script passes, in 1.2 s. But 35 of 80 [simulated worlds](reboot-after-new-route-stays-dark.md) then play at wrong times, instead of 4.
That is worse than a wait that ends with the upload, so the rule stays.

**Not tried.** Peers could remember of each direction whether it swung, as a queue does and a route does not. That changes what they send.
