# An upgrade just after a restart darkens a simple-profile RIST receiver

Found by an independent check of the mend that passes a RIST output's flow on, which caused it.

**Showed.** With under about 5 s between a restart and an upgrade, librist's receiver got 0 of 950 frames, all billed as played. Before that mend it lost one buffer at every upgrade.

**Cause.** Not fully traced. The new program keeps the flow. When the receiver times an old peer out, it no longer ties the new one to that flow, and goes on answering.

**Not mended.** The script of this name is an expected failure.
