# A revoked edge was still sent bytes

**Found by** the audit from outside, which counted up to 13 kB a second.

**Traced,** in one run with a source and a relay. From 6 to 16 s after its revocation the edge was sent 22 kB: handshakes, refusals and its own revocation, while it kept calling.
It was sent no data packet, and so no byte of a feed. Nothing was changed.
