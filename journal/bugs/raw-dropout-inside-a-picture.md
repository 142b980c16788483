# On raw UDP, a dropout of 7 ms inside one picture played it with packets missing

**Found** in the simulator, by `worlds mixed --seed 5000022 --input-dropouts --recurring-content --new-routes`. Frame 1996 came out with 4,324 of its 9,588 bytes.
Presumably the 28 lost packets held 16 of video, which no counter shows.

**Cause.** Four datagrams with 16 packets of video and 12 null packets were lost. No other PID was among them, the picture states no length, the stamps skip nothing,
and the PCR is the DTS less a constant, so it counts no packets. Only the times of arrival show the loss: that encoder spreads each picture evenly over its time.

**Fix.** Where most recent pictures were so paced, a picture on raw UDP is damaged if its datagrams lie on an even grid that ends at the next picture, on time, and three
or more places in a row are empty (`Spacing`). A hold-up looks different, since short spaces follow or the next picture is late. A sweep found two more shapes, which
count too: a picture that fills the time of a skipped one, and one that breaks off after its first datagram.

**Tests.** `PacedSender.*`. Those that lose something fail without the fix; `OrToTheNextOnesLastDatagramAtAHighRate` was not run without it.

**Measured, in the simulator.** One edge, 300 s at 60 fps, and 987 dropouts of 3 to 40 ms in each run:

| paced feed | wrong frames before | after |
| --- | --- | --- |
| 2 Mbps with nulls and sound | 2 | 0 |
| 4 Mbps with nulls and sound | 7 | 0 |
| 12 Mbps with nulls | 18 | 0 |
| 30 Mbps with sound | 11 | 0 |

As many frames went unplayed as before. With no dropouts and 0.2 to 20 ms of jitter on the input, none was skipped.

**Cost.** A queue that drains evenly and ends just as the next picture is due leaves the very times of a loss: one of about 1,300 hold-ups in the test cost its picture.
A sender that leaves out whole datagrams of padding loses three pictures before that is known as its habit, and three more after each real loss.

**What failed.** With a whole space of tolerance, five of those hold-ups and plain jitter cost pictures; it is an eighth now. And one hole made a habit at first,
which hid the second of two losses. At 30 Mbps datagrams come so close together that a foreign tail passed for one that had been held back.

**Left, and why no rule can tell.** Take a sender that sends each picture in one burst and states no lengths, and remove 16 of a picture's packets from the middle. What arrives is a valid
stream with a smaller picture, at the times at which that would have come. Only decoding the picture could tell. The same goes for a paced sender on a path whose jitter
is above an eighth of the space between its datagrams, where the rule says nothing. The remedy is still RTP, or stated lengths.
