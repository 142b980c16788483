# A restarted edge blamed the network for the time that it was stopped

- **Found by** an independent check of the fix for [restart-gap-log-wrong](restart-gap-log-wrong.md), which caused it. After a stop of 10 s, 298 frames were logged as `cut off from the feed`.
- **Cause.** The edge now logs from where its last run ended. It hears of the epoch before it has a supplier, and gave that moment's cause to all the frames that were past.
- **Fix.** What is past when the edge first hears of the feed has the cause `the edge was still joining`.
- **Tests.** `PlayoutTest.WhatPassedWhileTheEdgeWasStoppedIsNotBlamedOnTheNetwork`, and `tests/cases/alerts/stopped-edge-logs-cut-off.py`.
- **Cost.** None. If a right ended during the stop, that line still takes in the frames after its end.
