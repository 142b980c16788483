# Going back to the last release on air failed

Found by an independent check of the mends to upgrades.

**Showed.** The older program was killed after 3 s as hung, at a cost of 11 to 15 frames. The mend for hung programs had caused it.

**Cause.** Every new program had to answer a question that release 4bfc606f does not know.

**Fix.** A program says when it is ready whether it will answer.

**Tests.** The script of this name, which needs that release's program.

**Cost.** A hang of that release in its trial goes unseen, as before.
