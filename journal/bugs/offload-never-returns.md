# offload-never-returns

**Found** by an independent check of `f0c82e3`. Its case: For half a second a relay's route to an edge is a black hole, as when a routing daemon falls back on its aggregate. Linux answers EINVAL, which is also how it refuses UDP_SEGMENT. Afterwards the relay must cross the kernel in runs again, and not once for each datagram. With `control` the route is `unreachable`, for which Linux answers EHOSTUNREACH.

**Mended** in `4342ec2`, which holds many changes at once; `tests/cases/outputs/offload-never-returns.py` passes from there on. Its cause and its test were not written down for this bug alone; [a-hosts-own-troubles.md](../a-hosts-own-troubles.md) tells of that part of the work.

Traced afterwards, from the code and the journal:

- **Cause.** One EINVAL was taken for a lasting refusal to segment.
- **Fix.** A refusal is believed for 5 s.
- **Test.** `Udp.SegmentsAgainOnceTheKernelNoLongerRefuses`.
