# An edge's restart turned RTP back, and repeated frames

- **Found by** reading, while [rtp-size-renumbers](rtp-size-renumbers.md) and [offset-reload-repeats](offset-reload-repeats.md) were mended.
- **Showed as** a step of 2,225 back at `pkt_size=376`, and 14 pictures twice when `offset` went from -700 ms to 800 ms across a kill.
- **Cause.** What a receiver had had was kept only in memory.
- **Fix.** The edge stores a note of each receiver (`os/io/receiver_note.h`), which holds only what a kill cannot outdate. With the old offset, the next
  run knows that nothing due after its own start was given. The count is stored each 8,192 datagrams, and the next run goes on 20,480 above that.
- **Options that lost.** A new SSRC needs no disk, but does not help a receiver that goes by the sequence alone. A count worked out from the source's would leave a hole
  after every frame. Storing the last frame at a stop does nothing for a kill.
- **A wrong guess.** A return to the default size first jumped to the feed's count from the stored bound. The two leaps added up to a step of 16,418 back.
- **Tests.** `Restart.ALaterOffsetRepeatsNoFrameHoweverOftenTheEdgeStarts`, `Restart.RtpGoesForwardWhateverItsSizeWasAndIs`, and `tests/cases/outputs/restart-forgets-receiver.py`.
- **Cost.** A small write each 8,192 datagrams of an RTP output. A receiver of an own size counts up to 20,480 as lost at a restart. A later offset also passes over
  the frames that the old one would have sent while the edge was down.
- **Left.** An edge that loses its state folder, or is killed within 250 ms of an output's first frame, starts as before. So does one that sends over about 40,000
  datagrams a second on one output.
