# audio-loss-not-in-report

**Found** by an independent check of `f0c82e3`. Its case: For 3 s the datagrams that hold only sound are lost before the source, so every site is silent. The morning after, the sealed report for that time must show something: a gap, a spoiled second or a remark. `control` loses video instead, and passes.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/account/audio-loss-not-in-report.py` passes from there on. Its cause and its test were not written down for this bug alone; [one-account.md](../one-account.md) tells of that part of the work.

Traced afterwards, from the code and the journal:

- **Cause.** The record held only what edges played, and they play a frame that lacks only sound.
- **Fix.** The leading source records the harm to its input (`telemetry/input_log.h`), and the report gives it as a remark.
- **Test.** `InputLogTest.LostSoundIsRecordedThoughItCostsNoPicture` and `AsRunTest.NamesHarmToTheInputThatCostNoPicture`, written after an audit of these entries found none. Both fail when the fix is taken out.
