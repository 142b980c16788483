# A slower second sender played a stream's opening again

**Found** by an independent check of the documented limits. `tests/cases/leads/slower-sender-replays-opening.py` shows it.

**How it showed.** Two gateways forwarded one RTP stream, 2 s apart. The first died after 1.5 s, and 44 pictures played twice.

**Cause.** The memory of recent RTP packets was wiped at each new sender. The ledger then saw a return to the first picture, which it takes for a clip that starts again.

**Fix.** A new sender whose first packet has passed, with the same SSRC, number, stamp and bytes, is the same stream by a slower way. Its copies are dropped, and it goes
on where the last stopped.

**Test.** `Rtp.ASlowerSenderOfTheSamePacketsGoesOnWhereTheLastStopped`.

**Cost.** None for a restarted encoder, unless its RTP headers are the same too.

**What failed.** This does not mend raw UDP, or gateways that number afresh. There the safe side is to skip, which would darken every short clip that is sent again by a
new process. The manual promises that such a clip plays, and a network input cannot be declared a loop. That was not tried.
