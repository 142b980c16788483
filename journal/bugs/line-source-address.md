# line-source-address

**Found** by an independent check of `f0c82e3`. Its case: An edge's line is named by its interface, which has a unique local IPv6 address beside its global one, as behind many home routers. With `deprecated` the other is of an old prefix, and with `ipv4` it is in 169.254/16. The kernel picks the address that works, and the edge must play. With `control` it has no `lines`.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/lines/line-source-address.py` passes from there on. Its cause and its test were not written down for this bug alone.

Traced afterwards, from the code and the journal:

- **Cause.** A line sent from its interface's first address.
- **Fix.** It asks the kernel which address it would use for that peer (`net/local_lines.cpp`).
- **Test.** `LocalLines.SendsFromTheAddressThatReachesThePeer`. It fails when the fix is taken out.
