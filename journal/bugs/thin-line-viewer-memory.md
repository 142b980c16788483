# An edge on a thin line keeps every part for its viewers

**Found** by an independent review of threads and memory: 240 MiB at 35 s and 1,478 MiB at 420 s, at `f0c82e3`.

**Cause.** Old media were forgotten only when a playlist was published, and none is while no two groups of pictures follow each other.

**Fix.** The bounds are enforced where parts are added. It costs nothing.

**Test.** `Cataloguer.ForgetsOldMediaThoughItsPlaylistIsNeverReadyAgain`. The script passed before the fix too, since later work on thin lines now and then lets two groups through; the cause was still there.
