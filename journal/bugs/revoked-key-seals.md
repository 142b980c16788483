# A record made with revoked keys was sealed

**Found by** an independent check of earlier leads.

**Showed.** Two hosts ran apart with replaced and revoked keys. Their files, copied into the source's folder, gave 476 played frames at a
site that was stopped, `sealed`. A running node also went on sealing with its old key after a renewal.

**Cause.** Only the admitting key was compared, and the writer copied the node's key once.

**Fix.** The writer follows a renewal. When a key first comes to a folder it signs a list of the files that are there. A revoked key's file
that is not on its successor's list is `unchecked`, and never counts for a time that a sealed file covers. Going by dates was considered,
but a thief chooses those; refusing every revoked key would void the honest past at each renewal.

**Test.** `AsRunTest.ARevokedKeysSealCountsOnlyForWhatItsSuccessorFound`.

**Left.** A node whose last key is revoked has no successor to vouch, and its own folder stays `sealed`. A bare copy of `as-run/` has no
revocations beside it.

**Mended since.** A file whose key is revoked and has no successor keeps its figures, and reads `unchecked` (`AsRunTest.ARevokedKeyWithNoSuccessorKeepsItsFiguresButProvesNothing`).
So a removed host's own folder proves nothing any more; the sources' records of it still do. A bare copy cannot show a revocation that its holder leaves out.
An independent check showed the cost: a venue that leaves the plan was the only source of its feed, so its past matches keep their figures but read `unchecked`. A stolen key could have written that same folder.

**Undone.** That cost falls on plain use (`removed-venue-loses-its-seal.py`), and the fault needs a stolen key. The rule was one branch in `read_sealed`, which weakened the proof of any revoked signer with no successor.
Its test is now disabled. A real mend needs the revocation to name the head of the record as it then was.
