# An edge that restarted on its uneven second line was stepped 25 ms wrong

**Found** by an independent check of the core. It locked right, and a second later the source's solution moved it by half of that line's unevenness.

The cause, the fix and the cost are those of [main-line-returns-dark](main-line-returns-dark.md). `UnevenSecondLine.NorIfTheEdgeRebootsMeanwhile` shows it.
