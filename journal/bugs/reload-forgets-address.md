# With name servers silent, a changed option darkened a named peer

- **Found by** an independent check of the fix in `caller-forgets-address.md`: 360 of 360 frames missing after the reload.
- **Cause.** A changed URL is a new input or output, and the last answer went with the old one.
- **Fix.** One that ends leaves its answer for a minute to any that asks for the same name.
- **Test.** `EachTransport.KeepsItsLastAddressThroughAReloadWhileNameServersAreSilent`.
- **Cost.** It first waits 300 ms for a fresh answer.
