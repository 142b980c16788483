# A caller forgot its peer's address

- **Found by** an independent check of the clients: with name servers down, an SRT or RIST peer that restarted was never called again.
- **Cause.** Each call looked the name up, and a failure ended the attempt.
- **Fix.** A call waits 300 ms for the name, and then goes by the last answer.
- **Test.** `EachTransport.KeepsItsLastAddressAndStopsWhileNameServersAreSilent`.
