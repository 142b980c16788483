# A suspended host stepped the edges' clocks, or played seconds late

Found by a review. The monotonic clock stands still in a suspension. The oscillator now counts that time, and the node measures afresh before it plays or leads.
`FeedClockTest.ASourceThatWakesFromASuspensionTakesTheTimeFromItsOneEdge` holds it.
