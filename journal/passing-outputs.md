# Passing outputs to the next program

## The problem

In an upgrade an edge's old process plays the frames that it holds, while the new one joins. Only the number of the next frame was
handed over. An independent check of upgrades wrote seven scripts in which both processes wrote to one output, or neither did
([the bugs](bugs/upgrade-shuffles-paced-output.md)). The command reported success in each.

## What an output holds

| state | what happens to it |
| --- | --- |
| the frames in hand, at each shift | the old process plays them, also before its first frame and in a stall |
| RTP numbers and stamps, the pacer's place, filler, the packets that wait for the next frame | passed with the baton |
| a UDP socket, a named pipe, standard output | inherited |
| a recording and its lock | closed at its own last frame, and opened when the baton comes |
| a RIST connection | likewise; the receiver connects again. Its flow, and the packets kept for repair, are passed with the baton |
| an SRT connection | closed at its last frame, and opened when the old process has ended, since libsrt keeps its ports |
| the FEC matrix that is being filled | not passed, as in a reload. That matrix has no repair packets |
| a channel's turn and leads | passed at once, at a moment when no cut lies among the frames in hand |

## Options

1. **Pass the frames too, and stop the old process at once.** Not tried. The new process needs tens of milliseconds from the word to
   go until it can write, and a frame can wait for seven.
2. **Let the new process work the state out,** by cutting the old one's last frames again without sending them. Not tried. It cannot
   know which of them the old one will skip, nor when its filler stops.
3. **Send each output's state over the upgrade's own channel.** Not tried. That goes through the old process's upgrade thread, which
   looks every 2 ms, and the new one's main loop, within one frame's time.
4. **A socket pair for each output,** inherited by name like the other sockets. The two outputs' own threads speak over it. If the old
   process dies, the new one reads the end of it and goes on as after a restart. A program that lists no baton is followed as before,
   so no code is kept for old programs. Chosen.

A channel's feeds run out at different moments in the old process. If a cut falls between those, the channel would have to pass to the
new process, back, and over again. The upgrade waits for 5 s at most until no cut is near, and otherwise refuses.

## Cost

The first frame after an upgrade now waits for the baton, also at a plain UDP output. If the old process stalls just then, that frame is
skipped and logged, where it could have overtaken the one before. An upgrade within about two seconds of a channel's cut waits. With a
latency or a group of pictures of several seconds it can be refused there.

## Wrong guesses

The first test of a recording hung, and I took that for the file's lock. Both programs' outputs ran in one process, and the old one had
not yet opened its file when the test declared that a predecessor was running.
