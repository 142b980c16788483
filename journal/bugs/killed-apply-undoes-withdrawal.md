# The API's `apply` outlived the API

**Found by** an independent check of the API.

**How it showed.** The API was killed during a forced `apply`. Its child landed after a later withdrawal, and the site got 200 of 200 frames.

**Cause.** The child knew nothing of its caller.

**Fix.** Before each proposal the child asks the API, over an inherited socket, whether the caller still waits.

**Tests.** The script of this name: 0 of 200 frames.

**Not chosen.** `PR_SET_PDEATHSIG` covers only the API's death, and not a caller that hangs up or an API that is frozen. It also kills `apply` amid its files.
