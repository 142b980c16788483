# A command that was killed undid a later one that said Done

**Found** by following up what [failed-grant-undoes-withdrawal.md](failed-grant-undoes-withdrawal.md) had left.

**Showed.** `withdraw` waits 10 s for a source beside a relay that is cut off, and the operator interrupts it. A `grant` of the same right then says Done beside the source, and the site goes dark when the
relay returns. An interrupted `site` likewise kept its host in a site whose hosts a later command had confirmed, so that host had the site's feeds.

**Cause.** A command signed a table that counted, and marked it as failed only after its wait.

**Fix.** The order is turned round. The first table is a trial, and counts as failed. Once a source has it, the command signs the one that counts.

**Weighed and left.** A handler for signals misses SIGKILL and a power cut. To sign a trial only if the node hears no source misses a cut that began within the last 2 s.

**Tests.** `RightsOrder.AKilledWithdrawalTakesEffectButUndoesNoConfirmedGrant` and `AKilledSitePutsNoHostIntoOneThatIsConfirmed`. `RandomOperators` now runs the commands' own steps instead of a copy, and kills half of those that wait in vain.

**Cost.** A command spreads two tables and waits for a source twice. A table remembers 200 predecessors instead of 100, and up to 100 trials: at most 1.6 KB more.

**Left.** A command still counts as confirmed if its node is cut off between the two tables and it is then killed. So does a file, which the node cannot sign anew.
The file was mended later: [file-at-cut-off-node-undoes-grant](file-at-cut-off-node-undoes-grant.md).
