# A newcomer follows the manual

The manual's recipes are tested, but only with its own names and in its own order. So an independent check went from blank hosts to a billed match by the manual,
on 331693ad, with a plan of its own and without reading the source. It opened the reference only where the manual left it guessing.

## The set

Ten network namespaces on one bridge held a desk, an encoder, two sources, two relays, two hubs of one site, an enrolled edge and the takers' receivers.
The Lockstep hosts and the desk had nftables rules from the manual's table, which dropped all else in both directions. ffmpeg encoded and received, and `srt-live-transmit` stood in for gateways and takers.
One feed came by SRT with German and Italian sound, and the other by RTP from a clip of 4 s.

The machine had no systemd, and its load was over 100 at first, so missed frames say nothing here. The package, `ssh`, paging, the API and upgrades were not tried.

## What worked as written

- The plan passed at the first try, the standby was hot, and the firewall's table lacked no port that a feed or a command needed.
- An edge enrolled by its code. When its line was cut, the status and its doctor gave the messages of the troubleshooting page.
- Two grants, and two withdrawals of the plan's own rights, outlasted each `apply`, which listed them.
- The taker with `audio = ["ita"]` got that language alone.
- `lockstep verify` and minisign accepted the statement. A second taker was billed 3,719 frames, and one of its receivers stored 3,716.

## Finds in the product

**A running hub's first taker stayed dark.** `apply` said `In force`, and the wall counted the taker as ready. At the kick-off its channel gave no byte on either hub, and nothing was logged.
The stream id `TAKER/FEED` played, and a restart of the hub mended it. The statement billed the dark time as `unknown`.

The first guesses were the firewall and the choice of language. Both were wrong. One source and one edge showed it:

| the hub, before `apply` brought its first taker | bytes at the taker |
| --- | --- |
| had no channel | 0 in three runs |
| had `channel.outputs` from its start | 747,488 |
| got `channel.outputs` by an earlier `apply` | 690,900 |
| had no channel, with 12c30db0 | 749,744 to 752,564 in three runs |

The manual gives its hubs a channel one page before their first taker, so its test never met this. 12c30db0 mends it, and adds the case `first-taker-of-a-running-hub`.

**A wrong cause.** With the leader dead, the standby was stopped and started five times. In three, an edge logged the second feed's stall as `gave way to other feeds`, though the feeds took under 3% of the stated uplink.
Once the report gave that cause to a gap of 29 frames. It was not traced, and is in the known issues.

The status also says `2 sources is given a damaged stream`, which is now mended.

## A standby's restart on a short loop

The leader was killed, and 6 to 16 s later the standby was stopped for 1 s. The last column is from an edge's log.

| the clip of 4 s was looped by | at the restart, the edge was dark for |
| --- | --- |
| ffmpeg's `-stream_loop -1`, whose stamps run on | 1.4 s |
| the source, with `loop=1` | 2.0 s |
| one RTP sender that repeats the same bytes | 2.1 and 2.8 s |
| a new ffmpeg for each round | 3.0 s |

No restart needed `take-lease`. The manual did not say what such a restart costs.
The last sender was the surprise: with or without a failure, only one round in three played, and the status said `no input: check the encoder` beside an input that was `receiving`.
The reference says that such repeats are dropped, but the manual did not lead there.

## Stumbles, and what the manual now says

| page | stumble |
| --- | --- |
| guide | `lockstep run` was nowhere in the manual |
| tournament | "The first leads" does not hold once it has failed and returned |
| firewalls | With the optional row closed, edges warn and log `send_failed` every few seconds. `listen = ":7000"` on the edges, with that port open, ended both |
| contribution, dark site | The restart and the repeated clip, as above |
| takers | Hubs get their takers' rights, and play them at their own outputs |
| match day | Withdrawing a feed from the hubs' site also stopped the taker. A withdrawal wins over the plan's own right |
| billing | The CSV has no `no_input_seconds`; only `--json` has |
| billing | "A slate does not count, nor does the time before a late right" read as if both were left out. A taker that missed 3 frames of its late right showed 57.9% |
| dark site | The wall says `TAKER@HUB`, which `logs --host` refuses. The page did not say how the log shows a receiver that is connected |
| many hosts | `apply` lists an edge as `No answer` before it has enrolled |

## Left in the recipes

Tests run the fenced blocks, so those were not changed.

- `dark-site.md` reads 20 lines of the log. On a host that stalls, `late` lines can fill those, so the default of 100 is better.
- `match-day.md` grants to a taker and its hubs, and withdraws only from the taker. A hub with no right of its own would keep the feed.
- `contribution.md` encodes one language, so the taker's `audio = ["eng"]` removes nothing.
- `firewalls.md` opens no port between edges, so its readers will get the warning about clocks.
