# Rights that commands give lie over the plan

## The problem

A booking system gives rights through the API all day, and the desk applies a plan now and then. Each `grant` stopped the next `apply` until someone had copied it
into the plan, and one that came during the seconds of an `apply` failed that too. [A flag to keep them](the-api.md#left-as-it-is) had been turned down, since the next plain `apply` or
reload would have dropped them without a word.

## Options

| option | against |
| --- | --- |
| Commands write facts of their own, which each server lays over the table | Every server and view would need the rule. One on 0.4.0 would work out other rights, and refuse the entry |
| Commands write the table, and also note what they did | The commands and API of 0.4.0 note nothing, so their withdrawals would be undone |
| The desk compares with the last table that its folder signed | `plan` replaces that table, and an `apply` that is cut short leaves the one before |
| **`apply` notes what the plan itself says, and the overlay is the difference from that** | The log holds the grants, sites, groups and clocks twice |

Only the last was built. It is a three-way merge of the last plan, the table in force and the new plan. The result is proposed as plain edits, and the note is under `planned/`, which is in no
edge's view. So no rule of the log changed, and any release's commands count. A plan that came as a file, or from 0.4.0, has no note, and is found by going back through the log.

The first version took 0.4.0's plan from the desk's folder. A trial on real processes of both releases showed that `apply` itself replaces that table before it proposes, so one grant in those seconds stopped it for good.
The folder now serves only after a renewal.

## What a plain merge gets wrong

Each of these would give somebody a match, and each has a test in `OverThePlan`.

- **The next file.** The hosts' rights files have only the plan's rights. If the table in force bore that file's serial, the next file from `plan` would pass for its successor, and a reload would end
  every withdrawal. So a table with an overlay gets the next serial, as if the commands had been given again.
- **Another name.** Rome's final is withdrawn, and the plan then grants it to Rome's region. No item of the two tables is the same, so the merge sees no conflict. The edges' gains are compared with what was withdrawn, and `apply` stops.
  Letting the withdrawal win would need a denial, which the table cannot say to 0.4.0.
- **A copy of a grant.** The old manual said to copy grants into the plan. If one is then withdrawn, the table is the last plan's again, and the copy looks like a new sale. The log's traces show that it was held, and `apply` stops. 0.4.0 went ahead.
- **The rest of a match.** Withdrawing one feed of a match leaves grants of the others for its times. Kept as they are, those give the old slot away when the match moves. They now move with it.
  The first version took that move for a withdrawn right coming back, and stopped.
- **A name that returns.** A grant goes with its site, feed or match.
- **A thief's grant.** `--undo-since` took an owner's plan for her word on the whole table. It now leaves out what only lay over it.

`--force` still makes the rights exactly the plan's, since 0.4.0's manual and scripts use it so. But it is also the way past a host's own file, so `--keep-grants` was added, and `apply` advises it whenever there is an overlay.

## Checked

`RandomOperators.RightsOfCommandsLieOverThePlans` adds a desk that applies plans in ignorance of the commands, under the same splits and lost disks. Its 120 simulated worlds put 808 plans into force with rights over them.
`plans/commands-rights-lie-over-plan` does it with real processes, and replaces a case that required `apply` to stop.

Other seeds found two things that the code before this change shows too.

- **An edge went back to the first rights file.** In one of 360 worlds, an emptied source swapped its first entry for another server's of the same file, and was then cut off with an edge. The edge took that for a source that had begun
  again, and dropped four confirmed entries until the split ended. A swap no longer counts as a move, and 1,440 further worlds passed.
- In one of 1,800 worlds of the older test (seed 100120, two servers), the last command is refused until `keepers --renew`. That was not traced.

## Left

- `group`, `site` and `trust` still stop an `apply` that lacks their work. A merge of members can put a host at two sites, and no booking needs them.
- If every server loses its disk, the hosts' files bring back the plan without the overlay, as they did without any command since the last plan.
- If the last plan has no note, the log was renewed after a command, and the folder's table has changed since, the last plan is unknown. `apply` then stops until the rights are copied in, as it used to.
- A grant of a feed for exactly a match's times cannot be told from the rest of that match, and moves with it.
- The check of rights files could not go with the old check of `apply`, since `plan` and a reload is a documented way to change a set.
