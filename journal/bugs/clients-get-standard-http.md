# The API surprised standard clients

**Found by** a reading of the code against the standards that it relies on.

**Showed.** By reading: a POST could cross the unannounced closing of an idle connection. `Date` was missing, and other origins could not read `Retry-After`. A date with small letters, and 5.0 for an integer, gave 400.

**Cause.** The 10 s for the head of a request also ran between requests. The rest was overlooked.

**Fix.** A connection may idle for 75 s, and `Keep-Alive` says so. The headers are sent, and both forms are taken.

**Test.** `api/clients-get-standard-http`.

**Cost.** Idle connections stay longer. The oldest still make room for new ones.
