# The wall was red for an instant at kick-off

**Found** by seed 1256 of `Record.EqualsTheDecodersCountsOrShowsTheDifferenceAsUnrecorded`. The encoder starts 40 ms after its match.

**Cause.** An input that stops has a second before it counts as missing. One that falls due had none.

**Fix.** A node's status stays `off_air` for that second. The record does not: to put the patience in the beacon would have excused the first second of every late match.

**Cost.** An encoder that is missing at kick-off is shown one second later.

**Tests.** The seed, and `TelemetryTest.AnInputThatIsDueHasASecondToCome`.
