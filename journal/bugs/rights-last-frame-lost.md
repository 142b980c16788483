# The last frame of a timed right was lost, unlogged

Found by the simulated test `Record.EqualsTheDecodersCountsOrShowsTheDifferenceAsUnrecorded`, once rights ended by each frame's date.

**Showed.** In three of its worlds a site lacked one frame that it was owed, and the report did not count it.

**Cause.** A site is owed the frames that are due until 150 ms before its right ends. The edge's timer used to play up to 100 ms more.
The new gate stopped at just 150 ms, by the signed date, which can be a little after the true capture. That is read from the code.

**Fix.** The gate stops 100 ms before the end, and the edge lets go after that. The test is unchanged. The new assertion in
`FeedsTest` on where a timed right ends moved by the same 50 ms.

**Cost.** None in frames. An edge may now leave a feed only just before its suppliers would turn it away.
