# An edge that had seen the slate aired another source's match

**Found by** an independent check of the core, 3 times of 3. 0.3.0 has it too.

**Showed.** A standby was split off at `slate on`. The leader died, and the edges reached the standby before the servers did. Two sites aired 510 and 506 pictures of the match.

**Cause.** `SlateGate` took any match that followed a held slate for a `slate off` that it had yet to hear of.

**Fix.** It does so only if the source's beacon goes by later decisions than the held slate did.

**Tests.** The script of this name, in which no picture now airs, and `SlateGate.BarsTheMatchOfASourceThatMissedTheCommand`.

**Cost,** by reading. The sites are dark until a source has the command.
