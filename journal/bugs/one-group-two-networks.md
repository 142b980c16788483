# one-group-two-networks

**Found** by an independent check of `f0c82e3`. Its case: Both legs of a 2022-7 pair use the same IPv6 group and port, one on each of two networks. One network is down for 3 s, and later each loses datagrams that the other has. No frame may be missing. `control` uses IPv4.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/lines/one-group-two-networks.py` passes from there on. Its cause and its test were not written down for this bug alone.

Traced afterwards, from the code and the journal:

- **Cause.** An IPv6 socket heard its group on every interface.
- **Fix.** Each is bound to its interface.
- **Test.** `EachWithGroups.OneGroupOnTwoNetworksIsTwoFeeds`. It fails when the fix is taken out.
