# srt-options

**Found** by an independent check of `f0c82e3`. Its case: An SRT URL that `lockstep check` calls valid must open, and a refused caller must not be blamed on a passphrase that neither end has. With `control` the options are ones that libsrt takes, and the caller's passphrase really is wrong.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/peers/srt-options.py` passes from there on. Its cause and its test were not written down for this bug alone.

Traced afterwards, from the code and the journal:

- **Cause.** `check` did not ask libsrt, and every refused call was put down to the passphrase.
- **Fix.** `check` sets the options on a real socket, and a listener reads libsrt's own reason.
- **Test.** `StreamUrl.AMistakeNamesItsCure`, and `Srt.AConflictOverFecIsNamedAtBothEnds`, which fails when the fix is taken out.
