# stale-nat-entry

**Found** by an independent check of `f0c82e3`. Its case: A site's router redials, and forwards packets for a moment before its NAT rule is back. It then keeps the edge's flows untranslated for as long as the edge sends from that port. The edge has no `listen`, so any port will do, and it must be playing again within 45 s; a restart brings it back at once. With `control` the rule is back before the line is.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/lines/stale-nat-entry.py` passes from there on. Its cause and its test were not written down for this bug alone; [a-hosts-own-troubles.md](../a-hosts-own-troubles.md) tells of that part of the work.

Traced afterwards, from the code and the journal:

- **Cause.** The edge's own retries kept the broken entry alive.
- **Fix.** A peer that is silent for 5 s is tried from a new port.
- **Test.** `PortRotation.TriesASilentPeerFromNewPortsAndLeavesTheOthers`.
