# An SRT sender that hung up lost what had arrived

- **Found by** an independent check in the field's conditions: 45 of 240 frames at `latency=2000`, with no gap.
- **Cause.** libsrt calls a closed connection lost whenever its next packet is not due, and the source believed it.
- **Fix.** The connection is read until it is empty. A caller calls again meanwhile. If a packet was still missing at the close, libsrt
  never gives what follows it, and the source warns of that.
- **Test.** `SrtInput.PlaysWhatItHoldsWhenItsSenderHangsUp`.
- **Wrong guess.** The find took it for the library's design. Its receive call does give each packet once it is due.
