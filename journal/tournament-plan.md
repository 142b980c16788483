# One file for a tournament

**Problem.** One feed to 60 sites took 396 commands to set up, and nothing tied the hosts' files together. A host that an
operator forgot kept its key for a year.

**Choice** (ed6f061). `lockstep plan` reads one file and writes every host's key and file. The alternatives below were weighed on
paper; only the chosen ones were built.

| question | chosen | other way, and why not |
| --- | --- | --- |
| Who checks a host's settings? | The node's own reader, on the very text that will be written. Each line of it remembers its line in the plan. | A second schema would drift from the first with every new key. |
| How is a removed host known? | By a list of admitted hosts beside the admitting key, written before any key. | By the key files in the output folder. Deleting that folder, or a new `--out`, would silently leave the host its access. |
| How does a revocation arrive? | In a file that every source's and relay's node file names. | As a command to run. That is one more step to forget, and is lost if all disks are. |
| Which feeds does an edge list? | All, unless it has `takes`. | Only those that it has a right to. Every new right would then need a reload at the site. |
| A source loses one feed | A new key, and the command that revokes the old one. | Revoking at once cuts off its other feeds if a relay is reloaded before it. |
| `join` | Six relays by a hash of both names, half near and half far. | Every server. That passes the limit of 64, and each new relay changes every file. |

**Measured**, on a loaded machine. The example (75 hosts) takes 0.3 s. With 1,015 hosts the first run takes 2.0 s and the next
0.3 s. With 14 sources and 10 relays on real processes, an edge that is told of six relays and no source finds all 14 feeds.

**What I had wrong.** `region = "EUROPE"` beside `"europe"` made a region of its own, which silently lacked the other's rights.
Retyping the example in many ways found it, and such pairs are now refused. A real misspelling of a region is still noticed only
if it leaves the edge with no feed at all, since `us-east` and `us-west` are as close as any slip.

## The doctor
It timed a failover that no longer exists, and called a backup 700 ms away (there and back) too far although the node can ask
it in time. It now calls the rule that the node uses (574108d). `spare_children` had counted 1.22 times the rate on the wire for
each edge, which is what steady service takes. It now counts 1.45 feeds, which a relay's death takes. Admission still uses the
lower figure: a relay that is past the higher one should warn, and not turn edges away.
