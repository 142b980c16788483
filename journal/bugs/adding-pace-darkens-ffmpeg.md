# Adding `pace=1` on air left ffmpeg dark

**Found by** an independent check of outputs and viewers.

**Showed.** The numbers went round to just behind the last.

**Cause.** That of [joining twins](joining-twins-darkens-ffmpeg.md).

**Fix.** The same. An output also waits up to 1.5 s for the feed's count to pass the numbers that it has used.

**Tests.** `connectors/adding-pace-darkens-ffmpeg`, `Cutter.NoChangeOfSizeOrPaceTurnsANumberBackAndTwinsComeToAgree`.
