# Upgrades that left a site dark

An independent check found three ways. Each ran on real processes, with an edge of 32 feeds for the first two.

## A limit on tasks

The new program said that it was ready before it had started its threads. With a limit of 95 tasks it failed after the old one had left the network. Going back started a third
process beside the old one, which met the same limit, and all 32 feeds were dark.

| option | verdict |
| --- | --- |
| Build the whole runtime before saying "ready" | Its outputs and its host need the old program's state, which comes only afterwards |
| Read the limits | There are several: `RLIMIT_NPROC` over all of the user's processes, `pids.max` at each level of the cgroup, and the kernel's own |
| Start as many idle threads as the old node has tasks, and end them | **Chosen.** It is in the new program, so it also guards an upgrade from 0.4.0. The refusal said "room for 15 more, and it needs 77", and no feed was dark |
| Go back a second time, once the old node has let go of everything | **Also taken**, for what cannot be tried beforehand, such as memory. It costs a restart's gap. Only a unit test has run it |

## A limit on open files

A refused upgrade kept the two sockets that it had made for each output: 199 files were open where 145 had been, under a limit of 200. The node then stored no state, and its status said that all was well.
The sockets now go when the attempt ends, which leaves 145. A node that cannot store its state shows a trouble, whatever the cause.

## A unit that starts a script

With `NotifyAccess=main` systemd hears only the script, and ends the unit with it. A process cannot tell `main` from `all`, so the node refuses unless it is the main process itself.
Asking whether its parent has no other child missed a script that also starts a helper. So it also refuses if it is in the session that the unit's main process leads.
A shell in a terminal has a session of its own. systemd itself was not run; a script stood in for it.

The package's `postinst` printed a refusal and exited with 0, so a tool that upgrades many hosts saw none. It now fails. `dpkg --configure` passes once the node runs the installed file.

## An edited `encoder_delay`

The running node refuses an upgrade only for a delay that it has read. Sending the old settings to the new program would have been free of side effects, but 0.4.0 sends none.
So the command, which is the new program, has a source reload first.
