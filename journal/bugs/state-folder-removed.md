# A node whose state folder was removed or locked took no command

An independent check of the operator's tools found both (`state-folder-removed`, `state-folder-still-locked`). The socket was made once. The folder
is now looked at every second, which `ProgramTest.TakesCommandsWheneverItsStateFolderCanBeUsed` holds.
