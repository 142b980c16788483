# applied-channel-stays-dark

**Found** by an independent check of the operator's tools, on real processes of `4bfc606f`.

**How it showed.** Oslo plays the feed. The operator gives it a channel with a second decoder, and applies the plan, which lists oslo as `In force`.
Right outcome: the channel's decoder gets the feed within seconds, or `apply` lists oslo under `Restart`. With the argument `local`, the site adds the
channel to its local.toml and reloads. With `control`, oslo is restarted afterwards.

**Seen.** 3 of 3, and 1 of 1 with `local` (local.toml and a reload). `apply` says `In force`; 12 s later the channel gives 0 bytes in a match. The
control, a restart, passes.

**Cause** (by reading). `Runtime::apply` (src/app/program/reload.cpp) copies only `feeds` into `config_`. `take_turn` calls
`FeedEnds::run_channel(host_, config_)`, which returns at `!config.channel.exists`, so no schedule is set. `keys_needing_restart` does not list the
channel. applied-channel-keeps-old-feed and thumbnails-outlast-their-ban have the same cause. A mend for all: take the fresh config, and keep only the
keys that need a restart.

**Fix.** A reload takes up the channel and `status.check_content`. They were the only settings that the running node read from its first
configuration, and that `keys_needing_restart` does not list.

`ApplyTest.AChannelThatAPlanAddsPlaysWithoutARestart` and `tests/cases/plans/applied-channel-stays-dark.py` show it.
