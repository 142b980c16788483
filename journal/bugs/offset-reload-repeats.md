# A reload of an output repeated frames

- **Found by** independent checks of the core and of the record.
- **Showed as** 5 frames twice and an RTP step of 15 back, when `offset` went from -200 ms to -50 ms.
- **Cause.** A changed URL made a new output, which knew nothing of what the old one had sent to that address.
- **Fix.** What a receiver has had (`core/egress/receiver.h`) passes from output to output. The new one skips what was given, begins only
  when the old one has ended, and goes on with its count. If `pkt_size` or `pace` changes, `RtpSeam` joins the numbers; an output that
  must agree with a twin gets to the feed's count by forward jumps.
- **Tests.** `Reload.AnotherOffsetRepeatsNoFrameAndRtpCountsOn`, `Reload.AnEarlierOffsetLogsWhatItLeapsOver`, `Cutter.*`.
- **Cost.** A pause as long as the change. At first the memory did not outlast the process, so an offset that was made later across a restart, by
  more than the restart took, still repeated frames: see [restart-forgets-receiver](restart-forgets-receiver.md).
- **The same mistake elsewhere.** After seven hours without frames an output took the next stamp for an earlier one, and held its own
  still for hours: `Cutter.StampsGoOnAfterANightWithoutFrames`.
