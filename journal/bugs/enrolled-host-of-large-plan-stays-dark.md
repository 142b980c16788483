# An enrolled host with a long file never got its new key

**Found by** an independent check of the operator's tools.

**Showed.** It was off during the `apply` that certified it, and every server then refused it for good.

**Cause.** A refused key was sent its part only if that had at most 64 pages. By reading, 33 were too many as well, since the receiver takes 32 at once. An expired key's renewal goes the same way.

**Fix.** Each refusal brings the next 32 pages, round and round. The host already gathered pages across refusals, so the wire is unchanged.

**Test.** `tests/cases/fleet/enrolled-host-of-large-plan-stays-dark.py` and `GuardTest.ARefusedKeyGetsAllItsNoticesHoweverManyThoughSomeAreLost`.

**Cost.** The host needs one refused call for each 32 pages, and another round if one is lost.

To send the certificate alone would be quicker, but it is sealed inside the part, so that needs a new kind of record.
