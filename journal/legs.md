# Merging legs from the encoder

## The problem

With 0.1% loss on each of two legs every site missed frames, although one leg always had each packet. A list of inputs was refused.

## Options

| option | fault |
| --- | --- |
| Merge by RTP sequence number, as SMPTE 2022-7 does | Two senders of one stream, such as ffmpeg's `tee`, number differently. SRT and raw legs would need a second mechanism. Not built |
| **Tie the legs' counts together when both bring the same datagram** (e5868aa) | A hash for each datagram. Padding recurs, so it must not count as a match |
| Delay the faster leg by the skew | It would mend raw legs too, but always spends up to 150 ms of repair time. Not built |

With two legs of 3% loss each, never of the same packet, and each down for 2 s, the merge misses none of 600 frames at skews of
0, 20, 150 and -150 ms, with equal or unequal numbering, padded or not (virtual time, `LossyLegs` in `legs_test.cpp`).

## Times

A repair from the slower leg comes up to 150 ms late, and all that waited behind it would count as arriving then. It takes the
time of the datagram after it, and captures stay within 1 ms of the faster leg's.

While the faster leg is down, captures follow the slower one, so frames play later by the skew and bunch up when it is back.
Subtracting the skew would keep the output even. We did not, since a capture time may be at most 50 ms before the real arrival,
and a leg that stayed down would go on costing repair time.

## Wrong guesses

- **A leg is down when it is silent and another is not.** Then the faster leg raised an alarm each time the encoder stopped,
  and a fallback took over for its last 5 ms. Both now need the other leg to go on for longer than any skew.
- **librist refuses a sender that lacks the secret.** Version 0.2.7 played a clear feed from `ristsender` on a listener that had
  one. A listener now has the kernel drop packets without the GRE key bit (251f331). A caller still trusts the host that it calls.
