# A statement blamed by an edge's guess, and not by a record that showed the fault

**Found by** four independent checks, with a script each for six ways in.

| script | before | now |
| --- | --- | --- |
| `sole-takers-cut-line-is-signed-as-ours` | 11.1 s `ours` | `unknown` |
| `tcp-sites-own-line-is-signed-as-ours` | 724 frames `ours` | `unknown` |
| `killed-source-takes-blame-for-sites-line` | 3.9 s `ours` | `unknown` |
| `outage-of-source-and-hub-is-not-ours` | 14.1 s `unknown` | 13.9 s `ours` |
| `hubs-restart-is-not-ours` | 4.0 s `unknown` | `ours` |
| `refused-at-other-hub-is-theirs` | 15.6 s `theirs` | 1.7 s |

**Cause.** Each gap was judged whole, by its cause, with exceptions. A source's missing record was taken for its absence. Unrecorded time had rules of its own, and no hub recorded a call.

**Fix and cost.** See [blame by record](../blame-by-record.md).

**Test.** `RandomDays`, the `Blame` tests, and the scripts.
