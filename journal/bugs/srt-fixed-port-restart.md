# An SRT encoder with a fixed port got a second, false restart

- **Found by** an independent check of the clients: a whole frame skipped at every edge, 5 s after the encoder was back.
- **Cause.** Senders were known by address, so the dead connection's end released the live one.
- **Fix.** Each connection is a sender of its own.
- **Test.** `SrtInput.TellsTwoConnectionsFromOnePortApart`.
