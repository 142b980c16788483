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

## A leg is alive only while pictures come (dd7d3f9)
A leg that turned to null packets kept the lead, since bytes came, and the alarm named the sound leg as a fallback. The first plan was to
tell the merge that such a leg is not heard. But two legs of one encoder still share their sound and tables, so the emptied one would line
up again and, being the faster, take each number first. So it is kept from the merge while another leg has pictures, and the merge is
unchanged. When no leg has any, all are merged as before and the sound plays on.

Any part of a picture counts, since a keyframe can take most of a second on a constant-rate line. The wait allows for the last step between
pictures' stamps, so slides are no fault.

## TR 101 290, clause by clause
Against V1.4.1, from its indicators as analysers' manuals quote them; the standard's own text was not at hand.

| indicator | what was wrong |
| --- | --- |
| 1.1, 1.2 | Counted only when packets came back, and two bad sync bytes counted as one |
| 1.3.a, 1.5.a | False when the network held packets back for 400 to 500 ms. Missing for a stream of only null packets |
| 1.4 | A repeated counter with another payload passed as a duplicate. A packet with the error bit counted here too |
| 1.5.a, 1.6 | False for a PID that the tables had only just listed |
| 1.6 | Missing for sound in private data (DVB's AC-3, DTS, AC-4, SMPTE 302M, Opus). False for audio description, which may rest |
| 2.2 | Missing for the TOT. False for stuffing tables, private sections, and streams on PIDs 0x10 to 0x12 |
| 2.3a | Missing when PCRs stop for good |
| 2.5, 2.6 | Not counted |
| 2.4 | Still not counted: it is defined only for a constant rate |

Waits now run on a clock that stands still after 200 ms of silence, which replaced resetting each timer after a pause. Still pictures count as
2.5, and only a PAT's first section is followed.
