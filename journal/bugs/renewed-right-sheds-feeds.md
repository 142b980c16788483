# Five minutes before a renewed right ended, the source shed its feeds

Found by an independent check of the stated sizes.

**Showed.** With 1,000 sites that hold four feeds by the day, the source shed three from five minutes before midnight. Nobody had given a command.

**Cause.** Each tick looked, for each feed, for a holder who would go dark, and indexed all sites anew for each holder.

**Fix.** The warning comes with the dates for which it holds, and is kept until the table changes or those have passed. The sites are indexed once.

**Test.** `EndWarning.*`, `EndWarnings.*` and `sizes/renewed-right-sheds-feeds`.
