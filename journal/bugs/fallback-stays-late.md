# Sites stayed late after a lagging standby had led

- **Found by** an independent check of the record: 500 ms late, long after the prompt source led again.
- **Cause.** A new leader keeps the last one's times, and gave them up by 1 ms a second, and only while that source was in touch.
- **Fix.** A difference of over 200 ms, which is not kept the other way round either, is given up by 40 ms a second. Skipping it would cost frames.
- **Test.** `Lagging.TheFeedComesToFollowTheInputThatLeads`.
- **Cost.** Frames leave 4% faster meanwhile. In a split, the two sides move apart by the difference, as they already did when the lagging source was the one to take over.
