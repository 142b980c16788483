# clone-wins-restart

**Found** by an independent check of `f0c82e3`. Its case: A copy of the source's folder is started by mistake on a host that has no encoder. It is refused, and nothing is lost. Later the real source restarts twice, with its disk. WHO=eeu does the same to an edge. Right outcome: every edge plays again within 2 s of the restart (plus the latency, for a source), and goes on playing. Control: the copy is stopped before the restarts.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/hosts/clone-wins-restart.py` passes from there on. Its cause and its test were not written down for this bug alone; [one-key-two-hosts.md](../one-key-two-hosts.md) tells of that part of the work.

Traced afterwards, from the code and the journal:

- **Cause.** Each server kept whichever of the two hosts came back first, and refused the other.
- **Fix.** Both are served, the later as `NAME~2`.
- **Test.** `Copies.AnEdgeAndItsCopyBothPlayWhicheverRestarts` and `Copies.ASourcesCopyWithoutAnEncoderDarkensNobody`.
