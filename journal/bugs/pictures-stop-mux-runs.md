# pictures-stop-mux-runs

**Found** by an independent check of `f0c82e3`. Its case: The encoder's video dies while its muxer runs on at the same rate, with tables, audio and PCR. Every site is now black, so within 12 s the wall must raise an alarm, and not one about timing. With `padding` only null packets are left. With `control` the encoder stops sending.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/inputs/pictures-stop-mux-runs.py` passes from there on. Its cause and its test were not written down for this bug alone.

Traced afterwards, from the code and the journal:

- **Cause.** An input counted as alive while bytes came.
- **Fix.** It is alive only while pictures come; see [legs.md](../legs.md).
- **Test.** `Assessment.AnInputWithoutPicturesIsSeenByViewers`.
