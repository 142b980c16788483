# killed-grant-outlives-withdrawal

**Found** by an independent check under load, on real processes.

**How it showed.** An operator grants rome a feed, beside a far relay. That relay's line fails for 5 s while the command runs, and the operator kills
the command. To be sure that rome does not get the feed, the operator then withdraws it beside the source. Right outcome: rome gets no frame, since a
killed command can take effect only before every later one. In `control` the grant is left to finish, and the line does not fail.

**Cause.** A command that found its aim met wrote no entry. So the head stayed, and the killed grant still fitted it.

**Fix.** Such a refusal is an `AlreadySo`, and is given only after an empty entry has taken that place. If the grant gets there first, the command is
drafted again and withdraws it. That goes for `withdraw`, `group --remove`, `switch --cancel`, `end` and `extend --until`. `rights` with a file that
is in force said `Done` with no entry beside a server, and now writes one too.

**Cost.** Each such refusal takes a vote, and a line of `history`.

**Not chosen.** A higher ballot would need no entry. But a keeper that was cut off may have accepted the grant, and any later vote that hears it must
finish that.

`LogClientTest.AGrantThatIsStillOnItsWayCannotFollowARefusedWithdrawal` and `tests/cases/decisions/killed-grant-outlives-withdrawal.py` show it.
