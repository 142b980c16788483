# An edge went dark on a longer route with more jitter

Found by an independent check of the core. A route counted only if it was steady within the old route's jitter, so the running edge went by its oscillator until
it was unsure, and a restarted one never locked. [back-on-a-longer-route.md](back-on-a-longer-route.md) has the fix, which takes the jitter from the new route.
`FeedClockTest.ALongerRouteWithMoreJitterKeepsNoEdgeWaitingForGood` holds both.
