# A standby that started after the leader's death played pictures twice

**Found** by an independent check of the sources' fixes. A standby 4 s behind that starts after the leader's death plays 61 pictures twice.
Random worlds with `--input-lag` then repeated pictures in 11 of 200 `splits`, mostly as a split healed.

**Cause.** With the leader's frames gone it has only the beacon's stamp, which `is_published` believes for 3 s. Edges had no better guard: they knew
equal bytes for 1 s, and earlier stamps only if the source's RTP stamps agreed. A lag of over 10 s repeated all that it lagged by.

**Fix.** A source whose lag is unknown believes the stamp for 10 s, until it has published a picture. And whatever the sources know, an edge now keeps
the digests of its last 32,768 pictures (`PlayedPictures`), and lets no later epoch take it back among them. An encoder that restarts and a clip that
loops go back to their beginning, and pass.

**Tests.** `FarBehind.*` at lags of 2 to 16 s, of which six fail without the fix, and `PlayedPicturesTest.*`.

**Cost.** 512 kB at an edge for each feed and `offset`. A fresh standby with another encoder, whose stamps happen to be 3 to 10 s behind, waits for as long.
Two encoders that make the very same bytes, as two test generators can, count as one with a lag, so edges pause for it.

**What failed.** The edge's guard first applied only where the source had named another encoder. Worlds still repeated pictures under the same name.

**Left.** An edge that has restarted does not know what its last run played. In the first seconds of an encoder's run, a lag looks like its restart.
Nor does the edge's guard hold after a revocation, since a revoked source's pictures bind nobody. Without that rule
`ControlsTest.RevokingTheLeadingSourceHandsTheFeedToTheOther` failed, in which the second source plays the same stream 12 s later.
