# A reload undid an operator's match

**Found by** an independent check of decisions.

**Showed.** The owner ran `plan` and reloaded a relay. A match that an operator had applied was gone, and a channel was dark.

**Cause.** A file that was not made from the table in force was taken if no right differed, and then replaced all of it.

**Fix.** If the file's maker did not know the last plan, its matches, feeds, hosts and slates must be the same too. The old comparison is a rule by which stored entries are replayed, so
to tighten it would make stored logs unreadable. The new one is made by whoever proposes a file; a server of 4bfc606f still proposes such a file.

**Tests.** `decisions/reload-undoes-operators-match`, `Undoing.AFileUndoesNothingOfAPlanThatItDoesNotKnow`.

**Cost.** After another folder's `apply`, a file that adds a host needs `--force`, as `apply` does.
