# A site's own settings, key and image

## The problem

A node had one file, and an applied plan replaced it whole. A taker that moved its decoder had to edit that file, which set the applied plan aside, with any
feed that it had added. The next `apply` then refused for the whole fleet, and `--force` moved the decoder back. `one-taker-blocks-apply` showed it: Rome's
new output stayed dark because Oslo had edited its file.

## Where a site's settings live

These were weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| Merge an edited node file with the plan, by what has changed in it | The node would need the file as it was. It loses that with its state folder, and the edit's meaning would change then |
| Merge the two files as TOML, and read the result | A mistake would have no file and line, and the digest that `apply` compares would take in the site's keys |
| Read the plan's settings, and then `local.toml` over them with the same reader | Chosen. `apply` compares what it did before |

- A table could replace the plan's whole, or key by key. Whole is simpler, but a site that only sets tokens would have to repeat the port. Key by key, the plan's
  `open = true` would outlast the site's tokens. So it is key by key, with tokens, signing keys and `open` as one.
- To keep the plan out of a site's network, refusing private addresses was the first idea. A name can resolve to one later, and a site's network may have public
  addresses. So `allow_plan_outputs = false` drops all the plan's outputs, and its `[viewers]` and `[status]`, which open ports and call other hosts. It drops
  them and does not refuse the plan, since a refusal would cost the site its new feeds and its renewed key.
- Every new plan and every newly granted feed makes a node read its files again. With a slip in `local.toml` that would fail, and a site would miss a match for a
  file that it never reloaded. So the last good text is kept with the applied plan, and only a reload that someone asks for refuses.

A sample file was saved in 23 ways, as editors and people do. 18 read the same. Four are not TOML or lack a value, and are refused with their line. An empty file sets nothing.

## An edited node file

`apply` now leaves such an edge without a new part, or with one that has only its renewed key. A server with a changed file still stops an unforced `apply`, since
other hosts' parts may depend on its own. An edge's file that another copy of the plan wrote is treated like an edited one: an edge can claim any stamp, so it must not be able to stop others by one.

At first only a file that had set a part aside counted as edited. That missed every new taker, whose file is later than any part. Now the edge's settings are also compared with its folder
beside the plan. Such an early edit is still overridden by an operator who lacks the folders, or if `lockstep plan` has rewritten that one first.

All of that rested on the survey, so an edge that was off, or slow to answer, lost its edit. The edge now decides for itself. The plan writes a checksum of the settings into the file, as a comment,
so that the last release still reads it. An edge whose file no longer matches takes only the key from a part, unless that was forced or says the same as the edit. A longer survey
would only have moved the limit. The mark of a forced part is a comment in its settings, since parts are stored and have no room for another field.

## A site's own key

The key file could have been joined with the secret by a command at the site. Then each new folder would overwrite the secret, or need that command again.
Instead the secret has a file of its own, and the key file holds only the certificate. The public half has a checksum, and is refused if nothing could be sealed to it.
Sources are left out, since each of their feeds has a key that follows from the secret.

## The image

Multiarch would install the other processor's libraries on the building machine, and needs both at the same version. A folder of unpacked packages touches nothing, and takes 7 s to make.
The image's root is made in the same way from the package's dependencies, so no emulator, base image or registry takes part, and it has no shell.

The package links `node.state` to `/var/lib/lockstep`, and a secret that is mounted on `/etc/lockstep` hides that link. The first draft filled the folder with links to a second mount.
But then an absent `local.toml` is a link that leads nowhere, which has to be an error, since the file may forbid something. So the image names the state folder in its environment.

CMake's trial compilations read the toolchain file again in the same process, without the processor's name, and so spoiled pkg-config's path. The file now passes that name on.

**No container has run the image.** crun 1.8.1 refused the test machine: "cgroups in hybrid mode not supported". The test reads the archive with skopeo and umoci, and runs its program and
libraries as a plain process with the image's user, who can write only the state folder. About 300 frames played in each of three runs on amd64 and one on arm64 under qemu-user, none of them wrong.
The archive has 33 MB for both. Making one image takes 30 s once the program is built, and the cross build 33 core-minutes.
