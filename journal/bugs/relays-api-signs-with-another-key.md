# An API beside a relay signed statements with the relay's key

**Found by** an independent check of guards.

**Showed.** The site's untouched statement failed `verify` with the contract's key.

**Cause.** Any node without the sources' secret signs with its own, which is meant for a site's edge. The API asked only for some `node`.

**Fix.** The API answers 501 unless its `node` is a source, and `lockstep statement` refuses a relay's file.

**Test.** The script.
