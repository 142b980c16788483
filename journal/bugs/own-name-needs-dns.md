# A named public address made commands and starts wait for name servers

- **Found by** an independent review: `ban` failed after 20 s, and a restarted source stayed down for 28 of 28 s.
- **Cause.** Reading the file looked the name up, and every command reads the file.
- **Fix.** Reading looks up nothing. `public_address` is left to the running node, which already followed it. A named `listen` had the same
  fault, and is now looked up only by a start, `check`, `status` and `doctor`.
- **Test.** `ConfigTest.ReadingLooksUpNoName`.
- **Cost.** A misspelt `public_address` no longer stops a start: the node logs `lookup_failed`, and `check` still refuses it.
