# Small stray datagrams locked the encoder out

- **Found by** an independent check in the field, with 40 bytes five times a second.
- **Cause.** Whatever was too short to show that it was no transport stream counted as one.
- **Fix.** A sender holds the input only by showing packets: in one datagram, or across several that are too small.
- **Tests.** `RealSenders.JunkOfNoSizeKeepsOutTheEncoder` and `OneOfTinyDatagramsKeepsItsPlace`.
