# What follows from a right comes from the table in force

## The problem

The plan and the commands each held part of the truth. Hubs' rights, takers' languages and overlaps were worked out from the plan alone, and `apply` compared names where it should have compared what sites get.
Seventeen scripts showed it on real processes, nearly all by plain use.

Servers of 0.5.0 must go on working out the same views, and the same `keep_past`, from the same facts. That ruled out most of the obvious designs.

## Hubs' rights

| option | against |
| --- | --- |
| `RightsIndex` gives a hub its takers' rights | A relay of 0.5.0 would not serve the hub, and `keep_past` would differ between releases |
| `grant` and `apply` add the hub to the holders | Nothing tells the hub's own right from its takers', so `withdraw` cannot know what to take |
| **`facts_of()` states them as a group, `HUB for its takers`** | A withdrawal from a hub cannot stop its takers any more |

Every table that is stored goes through `facts_of()`, whether it comes from a plan, a command, the API or a file. A table of 0.5.0 gets its groups with the next change. If a hub then lacks a right of its taker, that change names it and needs `--force`, since a withdrawal may be the reason.

## Selections

A field in `GrantsFact` was the first idea. But a view packs that fact again, so two releases would differ. A fact under `host/` reaches the hub, but a rights file cannot carry it.
A view copies `table/site/SITE/HOST` byte for byte, and no release reads its value, so a taker's selections follow there. The hub's file keeps them too, and fills in what the table leaves out. So a command of 0.5.0, which drops them from the table, opens nothing that the plan states.

## The comparison

For each right that a command has withdrawn or granted, `Comparison` takes the real times of each of its holder's edges, before and after. A new twin is held against its elder. A right follows its match in time, but not to another feed.
A desk is also held to the withdrawals that it missed while another desk applied plans.

`--force` could have kept the grants by default. But the manual of 0.5.0 gives it as the way to drop a thief's, and scripts use it so. Instead a refusal lists everything, and a `--force` that follows it can undo no more than that.

## Checked

`RandomTournaments` drives the plan's reader, the commands and a log in virtual time, beside a model that shares no code with them. Its first 600 tournaments had six failures.
They came from a withdrawal from a region that the table no longer listed, and from a rule that the model lacked. The next 960 found a withdrawal that was hidden by another desk's rename. After those fixes, 2,080 fresh ones agreed.
With real processes, a source, a relay and a hub of 0.5.0 took the new tables beside a new hub, which kept its taker to English through a tidied plan.

## Left

- A match that gets a new name and a new kick-off in one plan is a new match. `apply` stops if that takes a grant or a moved end, and the times overlap.
- What is left of a match after the withdrawal of one feed has fixed times, and follows neither `extend` nor `end`. The model does not draw that command.
- A hub's gate is still opened from the reporting tick.
