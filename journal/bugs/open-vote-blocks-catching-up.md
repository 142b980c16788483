# An open vote kept a restarted keeper from ever counting

- **Found by** an independent check of the log of decisions.
- **How it showed.** After a dropout in a vote, a restart and a death, three sound relays took no command.
- **Cause.** Nobody can catch up with a server that has an open vote, and only the next command closed one.
- **Fix.** A server whose vote has been open for 5 s holds a round by itself. See [who-may-answer.md](../who-may-answer.md).
- **Tests.** `ControlTest.AVoteThatIsLeftOpenIsClosedUnasked`, and the case `open-vote-blocks-catching-up`.
- **Cost.** A change that ended as unknown now takes effect seconds after the set is whole, and not at the next command.
