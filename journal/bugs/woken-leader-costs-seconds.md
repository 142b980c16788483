# A leader that woke cost its lagging successor seconds of pictures

**Found** by an independent check of the sources' fixes, which caused it. When a paused leader wakes, a standby 2 s behind skips about 86 pictures, in 9 runs of 12.

**Cause.** The old leader numbered its backlog before it heard of the new epoch. Its numbers were then 2 s ahead, so the new leader moved above them, and
skipped what they stood for and a second more. A split that healed cost the same. But those numbers were ahead only by the lag.

**Fix.** If as many numbers lie between two epochs as the encoder's stamps have room for, there is no conflict (`count_alike`). Edges that have played
further wait for the lagging input, as at any takeover.

**Test.** `Lagging.ALeaderThatComesBackFromACutCostsNoPicture`, which fails at 4 s without the fix.

**Cost.** Edges on the earlier side of a split pause for the lag. Before, those on the later side skipped it.

**What failed.** A pause does not show it in the simulator, where a thawed host reads the network before its input. Judging by the beacon's frame rate
failed under dropouts, which lower that rate, so the leader goes by the step of its own stamps. Asking whether any edge had played the old numbers was
considered, and is not needed.
