# A new RTP count overtook the FEC's delay

**Found** by an independent check of connectors. `tests/cases/connectors/fec-new-count-overtakes-delay.py` shows it.

**How it showed.** The sender counted afresh from below its first number. 28 frames were lost on a flawless path.

**Cause.** Such datagrams were taken for stragglers, and held at the stream's first place. So they left before all that waited in the delay.

**Fix.** A datagram from before the first fills no hole, so it does not fit the stream. It waits behind what came before it, and begins a new count when the old one has
stopped.

**Test.** `Fec.ANewCountOvertakesNothingInTheDelay`.

**Cost.** None measured. The new count's first 100 ms are not repaired, as after any other new count.
