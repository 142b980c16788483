# The test of two real twins failed when the machine stalled

Found by CI. The fault was the test's.

**Showed.** With the whole test stopped for 12 to 72 ms, one to three times a second, `Twins.SendTheSameDatagramsAfterALateJoinAGapATakeoverAndARestart` failed 11 runs of 18.
Each time the legs were alike byte for byte, and GStreamer's merge was whole. ffmpeg lacked up to 250 pictures in a row, until one twin was killed.

**Cause.** ffmpeg is no ST 2022-7 receiver. We infer that while it waits at a hole it queues both copies of what follows, and then goes on taking datagrams twice. The test allowed two groups of pictures for each hole.

**Fix.** ffmpeg is judged up to the first hole that the test did not plan, and such a hole must be one that the edge logged as its host's. A run with no stall is judged as before.
The comparison of the legs and GStreamer's merge are judged to the end. The test also waits for both receivers to bind, since GStreamer's merge once lacked its start, or so we guess. Under stops, 16 runs of 16 then passed.

**Not traced.** `Nodes.EveryOutputAtOnceCarriesTheFeedBesideOneThatIsBroken` failed in the same run of CI, whose log of it was cut. It passed all 44 runs here under stalls of 12 to 260 ms.

**Our mistake.** The new check looked for the first twin's stall in a log that its restart had emptied, and failed once in CI. It now reads that log before the restart.
