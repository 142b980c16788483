# refused-datagrams

**Found** by an independent check of `f0c82e3`. Its case: The edge's own firewall drops one in a hundred of a paced output's datagrams, so those sends fail with EPERM. That may cost the decoder those datagrams and little more: it must get 95% of the bytes. With `control` the decoder's firewall drops them.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/outputs/refused-datagrams.py` passes from there on. Its cause and its test were not written down for this bug alone; [outputs-and-the-kernel.md](../outputs-and-the-kernel.md) tells of that part of the work.

Traced afterwards, from the code and the journal:

- **Cause.** Each refusal closed the output, and reopening took up to a second.
- **Fix.** The datagram is skipped, and the socket stays open.
- **Test.** `Outputs.ARefusedDatagramCostsOnlyItself`.
