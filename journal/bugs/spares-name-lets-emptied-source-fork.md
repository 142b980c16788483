# A spare's name let an emptied source fork the log

- **Found by** an independent check of suspected losses.
- **How it showed.** With a spare named `backup` a withdrawal said `Done` and was undone. With one named `west` it was refused.
- **Cause.** Two of three servers, chosen by name, could begin a log.
- **Fix.** Those three still vote, but the source must also have heard so many of all servers that one of them would know of an earlier log. See [who-may-answer.md](../who-may-answer.md).
- **Tests.** `RandomKeepers`, and the case `spares-name-lets-emptied-source-fork`.
- **Cost.** A plan of which half the servers have never run takes its first command only after `keepers --renew`.
