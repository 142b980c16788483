# A token that root revoked kept all later revocations out of the log

**Found by** an independent check of the operator's tools.

**Showed.** `tokens` gave 500, and an old copy of the state folder brought back a token that was revoked afterwards.

**Cause.** The token's file became root's, and the first unreadable file ended the sharing of revocations.

**Fix.** Root writes tokens as the folder's owner. Sharing passes over a file that it cannot read, whose token logs nobody in.

**Test.** `tests/cases/api/revocation-by-root-stops-later-ones.py`.

**Cost.** None. The list of tokens still fails at such a file, and names it, since a shorter list would be wrong. Revoking that token as root again mends the file.
