# An edge that came back fed a taker whose right was withdrawn

**Found by** an independent check of connectors.

**Showed.** After each of six cuts the taker got 26 to 37 frames, captured over 6 s after `Done`.

**Cause.** Takers' outputs went by the rights that the edge last knew, however old.

**Fix.** [Frames name the log](../frames-name-the-log.md). A frame that is held back is logged, and counts as missed.

**Tests.** `connectors/returning-edge-feeds-withdrawn-taker`, `TakersGate.*`.

**Cost.** After 2 s without any server, a taker waits for a round trip and up to 100 ms more, even if its right stands. That was not measured.
