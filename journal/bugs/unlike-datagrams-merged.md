# Two legs of one ffmpeg lost 8% of the pictures

**Found** by an independent check of the inputs: `feedin/two-legs-of-one-ffmpeg-lose-pictures`, with no fault.

**Cause.** ffmpeg fills every RTP datagram, and ends a UDP one with each picture. One picture in seven began a datagram on both, and null packets always matched.
So the legs were merged by their counts of datagrams, which then slipped.

**Fix.** Padding earns a leg no trust. Two legs that have had a picture's first packet in different datagrams are not merged until eight pictures in a row have been alike, or a sender changes.

**Test.** The script lacks 0 of 1,853 pictures. `TwoLegs.ThatCutOneStreamIntoOtherDatagramsAreNotMerged`.

**Cost.** Such a leg is a fallback and fills no hole, as the manual already said of other muxers.
