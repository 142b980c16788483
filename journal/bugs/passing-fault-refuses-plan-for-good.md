# passing-fault-refuses-plan-for-good

**Found** by an independent check of leads from a reading of the code, on real processes.

**How it showed.** `apply` moves rome's output to another decoder, at a moment when rome's own file cannot be read. The file is back a moment later,
unchanged. Rome is then reloaded, and restarted. Right outcome: a planned edge plays only once it has its latest settings, so the new decoder plays;
or at least the reason that it gives for refusing is still true. With the argument `control`, the file is away just before `apply`.

**Cause.** Any failure of a reload stored the part's version as refused, and only a later version was tried.

**Fix.** Only a fault of the part, a `BadPart`, is stored. A host whose own file, disk or descriptors are in the way reports that, plays on by its
last settings, and tries again each second.

**Not chosen.** To try every refused part again would be simpler. But a part that can never run would then have the host read its own file for good,
and take up every edit unasked.

`ApplyTest.AHostTakesItsPartOnceItsOwnFileIsBack` and `tests/cases/leads/passing-fault-refuses-plan-for-good.py` show it.
