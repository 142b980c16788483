# A shorter input latency skipped pictures unlogged

**Found** by an independent check, whose report follows. `tests/cases/inputs/shorter-input-latency-skips-unlogged.py` shows it.

A reload that lowers an SRT input's `latency` or a RIST input's `buffer` loses 2 s of pictures at every site, with no gap logged and nothing missed in the report.

**Promise.** docs/promises.md, `gap log` and `report`. docs/configuration.md says that a new `input` counts as an encoder's restart, but the same loss is logged and billed when another option changes, or when the source is restarted.

**How it shows.** The latency goes from 2000 to 120 ms. What the old connection held is thrown away, and the decoder lacks 60 to 68 of 660 pictures. 0 are logged; the report has 0 missed and 0 s unrecorded.
A calling SRT input does the same. In the control, which changes `ttl`, 69 are lost, 69 logged and 69 billed.

**Cause** (by reading; not traced to the end). The new connection's pictures come at once, so the stamps leap 2 s while almost no time has passed, and that is taken for a new time base, not a loss.
reload-adds-leg-skips-unlogged probably has the same cause.

**How often.** 4 of 4, `rist` 2 of 2; the control and `restart` pass. The last release has it too.

**Traced.** The framer takes a new sender's leap in the stamps for a loss only if the silence before it accounts for it (`fills_silence`), since it may be another encoder's. A shorter buffer shortens that silence.

**Fix.** When a reload opens an input in the place of one with a longer buffer, it tells the framer the difference (`InputSender::comes_sooner`), which counts as silence. Any further leap is still no loss.
Taking every leap after a reload for a loss was rejected, since it would bill a change of encoder as missed frames.

**Test.** `Intake.AndEachThatWentWithALongerBuffer` fails without the fix. The script passes: 69 pictures lost, logged and billed.

**Cost.** None in frames. By reading, a latency that the *encoder* lowers as it calls again is still not known, nor is one that moves to another port.
