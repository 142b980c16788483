# RTP of another size stepped back

- **Found by** an independent check in the field's conditions.
- **Showed as** a step of 3,519 back when the route to a `pkt_size=940` decoder was gone for 0.2 s.
- **Cause.** The count lived in the socket's writer. It had since moved to the output, which still lost it at a reload.
- **Fix.** The count belongs to the receiver; see `offset-reload-repeats.md`.
- **Tests.** `Cutter.NoChangeOfSizeOrPaceTurnsANumberBackAndTwinsComeToAgree`, `Reload.AnotherOffsetRepeatsNoFrameAndRtpCountsOn`.
- **Left at first**, and mended in [restart-forgets-receiver](restart-forgets-receiver.md). A restart of the edge began again at the source's count. No count without holes follows from what the source signs: it would
  have to sign one for each size.
