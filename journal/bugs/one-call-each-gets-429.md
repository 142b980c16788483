# Sites with one call each were told that they had too many

**Found by** an independent check of billing and the API.

**Showed.** With the machine of a standby dead, sixty sites got 429 in 84 of 480 calls.

**Cause.** Each fetch of the status waited 3 s for the dead port, and all sites shared 48 places.

**Fix.** A port that has lately been silent is still asked, but waited for only 0.1 s. The calls of sites queue for threads of their own, and their reports for others again: six sites with eight reports each could take all 48 places too. 429 now means only that the token has too many. Connections still have a bound, which gives 503, and its last third is kept for first calls.
Fetching in the background was weighed. It would load the sources of a large set while nobody looks.

**Test.** `billing/one-call-each-gets-429`, `Canvass.AHostThatWasSilentHoldsNobodyUpAndItsLateAnswerIsNotPassedOn`.

**Cost.** 64 more threads. A far port that comes back shows one fetch later.
