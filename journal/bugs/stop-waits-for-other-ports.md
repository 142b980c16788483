# A stop waited for each dead port of the wall in turn

- **Found by** an independent review: 13 s of dark with 24 dead ports in `status.others`.
- **Cause.** Their threads were stopped and joined one after another, and neither a call nor a look-up can be cut short.
- **Fix.** The threads own what they touch, and nothing waits for them.
- **Test.** `OtherPorts.AStopWaitsForNoCall`.
