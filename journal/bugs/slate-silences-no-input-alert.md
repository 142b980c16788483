# The slate silenced the alert for a dead encoder

**Found by** an independent check of billing and the API.

**Showed.** After 40 s `lockstep_input_receiving` was still 1, and only a warning fired.

**Cause.** To the feed a slate is input, and the metric repeated that.

**Fix.** While a slate or a looping fallback plays, the metric is 1 only if another leg brings pictures.

**Test.** `billing/slate-silences-no-input-alert`, `Metrics.ASlateIsNotTheEncodersStream`.

**Cost.** An encoder that is stopped under `slate on` now raises `LockstepNoInput` too, unless the feed is off air.
