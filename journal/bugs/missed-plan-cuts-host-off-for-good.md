# A host had no way back from a plan that it had missed

**Found by** an independent check of the operator's tools. 0.3.0 has it too.

**How it showed.** Four edges were down while a plan gave them a `listen` that reached nobody. They caught up, restarted themselves, and stayed dark. With a status port that was held, they ended.

**Cause.** A host that has not heard the set keeps no fallback, since it cannot lose the set. Only the tick, every 250 ms, noted who had been heard, and a starting edge on a short path takes its part sooner.

**Fix.** `note_reload` looks at the links itself before it judges that.

**Tests.** `PlanFollowerTest.APartThatComesBeforeTheFirstTickHasAWayBack`, and the case of this name, also with `port`.
