# A new source that first reached only a new relay revived undone controls

- **Found by** an independent check of [replaced-source-revives-undone-control](replaced-source-revives-undone-control.md).
- **How it showed.** The new source and a new relay were cut off from the rest for 14 s. The source then took the old relay's controls, and refused its word that they had been undone.
- **Cause.** The 10 s in which a source believes that began with its first peer, for all of them.
- **Fix.** Each peer has its own 10 s. A revocation is fresh until every planned source and relay has had them.
- **Weighed and left.** One time for all, begun once every server is linked. While a relay was down, any admitted host could then pass on what a revoked key had signed.
- **Tests.** `UndoneControl.AlsoIfTheSourceFirstReachesOnlyANewRelayWhichIsNotHeededForLonger`, and `tests/cases/decisions/cut-off-new-source-revives-undone-control.py`.
- **Cost.** While a planned server is down, a host that links with the source late is believed for its first 10 s too. A further revocation or a restart of the source in that time gives all peers 10 s more.
- **Left**, by reading. With no plan a source does not know which servers to wait for, so the revocation is old once the peers that it has met have had their time.
