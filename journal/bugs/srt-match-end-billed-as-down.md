# What an SRT receiver held at a match's end was unrecorded

**Found by** an independent check of the API and the reports.

**Showed.** With a latency of 2 s the decoder got 375 frames, and the row had 331.

**Cause.** The feed closes 300 ms after its last frame, and its record closed with it.

**Fix.** The feed says goodbye at once, but its record stays open until every output has told the fate of every frame, and is then handed in as parcels. If the feed opens again
meanwhile, each fate goes to the opening that released the frame. A longer right would not do, since a receiver may ask for any latency.

**Test.** `RandomOutputs.EachRowHasWhatItsDecoderGot`, and the script.

**What failed.** The random test found two faults in the first version: it waited for the next match's frames too, and it did not wait for an output that had told nothing yet.

**Cost.** The last entries leave later by the receiver's latency. Until they come, the wall has that time as unrecorded.
