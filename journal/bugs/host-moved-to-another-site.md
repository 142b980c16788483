# A host that was moved kept its old site's feeds

Found by an independent check of the operator's tools.

**Cause.** `site` did not take it out of the other site.

**Fix.** The command names the move and refuses it; with `--force` the host leaves the old site. To move it unasked could darken a
host of someone who uses sites as groups.

**Test.** `RightsCommands.AHostThatIsMovedLosesItsOldSitesFeeds`.
