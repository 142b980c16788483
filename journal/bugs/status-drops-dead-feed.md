# A dead source's feed vanished from the API's status

**Found by** an independent check of billing and the API.

**Showed.** Its operator read "0 feeds: nothing needs attention", in amber, while the wall was red.

**Cause.** The API kept nothing of a port that had stopped answering.

**Fix.** It keeps the last feeds of each port, and marks them silent by the same code as the wall. Memory alone fails after a restart, on the wall too. So while some port has never answered, a feed that the plan has on air, and that no port lists, is shown as silent.

**Test.** `billing/status-drops-dead-feed`, `api/status-tells-what-is-down`, `Overview.AFeedThatIsDueIsListedThoughItsPortHasNeverAnswered`.

**Cost.** A wall or an API that names only some venues shows the other venues in red too, until each port that it names has answered once. It cannot tell which feeds that port has.
