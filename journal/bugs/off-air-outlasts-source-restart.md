# A forgotten off-air never ended if the encoder was started before the source

**Found by** an independent check of the operator's tools.

**Showed.** The next failure of the input raised no alarm, and was not in the report.

**Cause.** It ends after 30 s of a restarted input, and this process had never seen the input stop.

**Fix.** A source's start counts as one.

**Test.** `ControlsTest.AForgottenOffAirEndsThoughTheEncoderWasBackBeforeTheSource`.

**Cost.** A source that is restarted under a slate goes on air 30 s later, unless the plan has matches.
