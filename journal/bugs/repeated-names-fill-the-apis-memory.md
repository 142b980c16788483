# A grant with repeated names took gigabytes

**Found by** an independent check of billing and the API.

**Showed.** A body of 85 kB took the API to 3.9 GB.

**Cause.** Each name in `what` copied all of `to`.

**Fix.** Every list of names in a call is a set. Distinct names multiply just the same, so a change of over a million rights is refused before anything is built. A body could name hundreds of millions, and the whole log holds 96 MB.

**Test.** `billing/repeated-names-fill-the-apis-memory`, `api/clients-get-standard-http`.

**Cost.** A grant of 192 matches to over 5,208 sites by name needs a group, or two calls.
