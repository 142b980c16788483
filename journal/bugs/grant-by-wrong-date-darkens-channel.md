# grant-by-wrong-date-darkens-channel

**Found** by an independent check of the new schedule, on real processes.

**How it showed.** A match was granted while the sources' date was an hour ahead. Once that was corrected, the channel was dark.

**Cause.** The stored past reached to the wrong date, and the table counted only from then on. `4bfc606f` did not have this.

**Fix.** `ChannelFacts` leaves out a past that ends over 10 s after the date that the edge's feeds bear. `WrongDate.*` in lab/schedule shows it.
