# A latency that no source took was `done`

**Found by** an independent check of the API.

**How it showed.** With the API apart from the nodes, 600 ms was `done`, and the feed stayed at 1,200 ms. A command by address had the same fault.

**Cause.** Only a node on the same machine was asked.

**Fix.** Afterwards the API and such commands ask the server that they visit for each feed's latency, as the doctor does. For a feed that it does not carry, they watch
the log for 4 s for the source's objection.

**Tests.** The script of this name, `decisions/latency-by-address-not-obeyed`, and `RemoteLatency.IsNotObeyedOnceTheSourceHasOverruledIt`.

**Cost.** Those 4 s (4.2 s in all through a relay, with one planned feed idle), and 10 s before a failure is told. A source that is down or has no input objects only when it next leads.

**Not chosen.** The plan's `encoder_delay` is in no fact, and a new one would be missing in stored logs and in sets without a plan.
