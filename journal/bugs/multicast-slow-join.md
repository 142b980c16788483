# multicast-slow-join

**Found** by an independent check of `f0c82e3`. Its case: The network speaks IGMPv2, stops a group as soon as its last member leaves, and needs 1.5 s to bring one after a join. The source must stay joined while it waits, and so get the feed. With `control` the network needs only 0.3 s.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/inputs/multicast-slow-join.py` passes from there on. Its cause and its test were not written down for this bug alone.

Traced afterwards, from the code and the journal:

- **Cause.** A multicast input reopened after a second of silence, which left the group each time.
- **Fix.** It reopens only when its interface or route changes.
- **Test.** `EachWithGroups.AQuietInputStaysInItsGroupAndFollowsTheRoute`.
