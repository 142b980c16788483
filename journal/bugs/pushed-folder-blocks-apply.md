# A pushed folder looked like an edit to `apply`

**Found** by an independent check, whose report follows. `tests/cases/plans/pushed-folder-blocks-apply.py` shows it.

After a host has been given its present folder, an unforced `apply` from that same plan folder refuses, and blames "a change to the file of rome" that nobody made.

**Promise.** docs/operations.md: "Without `--force` it refuses to undo someone else's change". docs/configuration.md offers `apply` and copying the folders as equal ways, and a key's rotation needs both.

**Shows.** Plain use, one desk, no fault. One `apply` changes rome, and a second changes oslo. Rome's folder is copied and reloaded, as the guide's `push` does; `apply --check` says that all matches. The next `apply` that changes rome exits with 1 and changes nothing.
"Put it in the plan" cannot be done, so the operator has to use `--force`, which also overrules real changes by others. It came up twice by itself in random plan edits.

**Cause.** `Application::unknown_change` (src/app/apply/commands.cpp) takes `stamp < receipt.part_version` as proof of an edit by hand. But a file keeps its stamp while its settings stay the same, and every `apply` gives every host a later part.
The pushed file sets that part aside, with the very same settings.

**How often.** 2 of 2 runs, and 1 of 1 with the last release, which has it too. The control passed 1 of 1.

**Fix.** A file that says the same as a later part no longer sets that part aside (`AppliedPlan::review`), so the receipt shows no edit. This works for every desk, with or without the hosts' folders.

**Test.** `PlanFollowerTest.AFileThatSaysWhatALaterPartSaysDoesNotSetItAside`, and the case. It costs no frames.

**Left, by reading.** A host that has refused two parts in a row and is then given its folder still looks edited, and needs `--force` once.
