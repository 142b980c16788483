# A new source that was restarted before it heard a peer revived undone controls

- **Found by** an independent check of [replaced-source-revives-undone-control](replaced-source-revives-undone-control.md).
- **How it showed.** The only source was replaced. The new host was started before its line worked, and restarted once. It then played at an undone 3 s, off air.
- **Cause.** A source believes what peers tell of a revoked key's undoings only while the revocation is fresh to it. A restart made every stored revocation old, though no peer had been heard.
- **Fix.** A source stores which revocations are fresh, by listing them again at the end of its controls. Earlier releases ignore that.
- **The first try** failed `ReleasedPlan.StoredControlsAndRightsOpenWholeAndAreSavedAsTheyWere`. If the disk was read after the node's file, a revocation that the disk held as old stayed fresh. The disk's word now counts either way.
- **Tests.** `UndoneControl.AlsoIfTheSourceIsRestartedBeforeItHearsAPeer`, and `tests/cases/decisions/restarted-new-source-revives-undone-control.py`.
- **Cost.** A source writes its controls once more after a revocation. If it is restarted before that, each peer has its 10 s again.
