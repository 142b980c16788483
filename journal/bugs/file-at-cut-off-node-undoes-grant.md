# A rights file that was handed to a cut-off node counted as confirmed

- **Found by** reading, and left open by [killed-command-counts-as-confirmed](killed-command-counts-as-confirmed.md).
- **How it showed.** `lockstep rights` failed beside a cut-off relay, with a file that withdrew a feed. A `grant` of it then said Done beside the source, and the site went dark when the relay returned.
- **Cause.** The relay took the file's table all the same. A command signs its table as failed until a source has it, but `rights` has no key.
- **Fix.** The file is handed over only once a source has answered the node, after the command began. Otherwise nothing is changed, also with `--force`. A word from before does not count, since the cut may be a moment old, or one way.
- **Weighed and left.** To store a trial table in the file. One file is edited and handed over again and again, and cannot tell which of its edits were confirmed.
- **Tests.** `ControlTest.IsHeardByASourceOnlyOnceOneAnswersAfterItHasDoubted`, and `tests/cases/decisions/file-at-cut-off-node-undoes-grant.py`, also with `force`.
- **Cost.** One round trip. While no source answers, the command fails after 8 s; `withdraw` with the key still takes effect there. A node of an earlier release refuses the question until it is restarted.
- **Left.** A cut between the answer and the handover. A table that a reload reads from the node's file still counts as confirmed, and the reload does not fail.
