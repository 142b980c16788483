# ipv6-only-site

**Found** by an independent check of `f0c82e3`. Its case: An edge has no IPv4 route, and its decoder's name has an address of each family. Its UDP, SRT and RIST outputs must use the one that can be reached. With `control` the name has only the IPv6 address.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/lines/ipv6-only-site.py` passes from there on. Its cause and its test were not written down for this bug alone.

Traced afterwards, from the code and the journal:

- **Cause.** An output used one address of a name, whether or not it had a route.
- **Fix.** `io/place.h` picks the family that has one.
- **Test.** `EachTransport.UsesTheFamilyThatHasARoute`.
