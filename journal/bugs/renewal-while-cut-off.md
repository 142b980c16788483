# A renewal at a server that was only cut off dropped confirmed changes

**Found** by reading, and listed as a known issue.

**Showed.** A relay is cut off, the other two keepers confirm a grant, and `keepers --renew` runs at the relay. After the cut the grant is gone everywhere, with no alarm.

**Cause.** When the vote timed out, the command went on without it. Every server took a new generation to hold all that was in force.

**Fix.** The survey names the unheard servers, if they are enough to have confirmed a change. The command refuses unless they are revoked or named with `--lost`.
The generation's first entry names the head that it was made from, so a server that returns raises an alarm for each later change.
No server can tell dead keepers from cut-off ones, so an operator who names running ones still loses their changes.

**Weighed, and not built.** To demand their revocation would darken the set for good if they were running after all. To carry their entries into the new generation
would put changes that were made from other rights after later ones.

**Tests.** `LogClientTest.ARenewalAtAServerThatIsOnlyCutOffDropsNothing` and `KeepersThatWereGivenUpNameWhatTheRenewalDropped`. `ARenewalDoesWithoutKeepersThatAreLost` now names them.

**Cost.** After a real loss of two keepers, a renewal that does not name them is refused after 9 s.

**A check of the fix** renewed at a lone keeper with an old disk, which vouched for itself. A server that a `.begun` file shows to be behind now needs `--lost` too (`restored-source-renews-past-its-relay.py`).
