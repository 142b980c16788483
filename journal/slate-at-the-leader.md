# The leader alone places a slate, after the framer

**Problem.** Independent checks showed fifteen ways in which a slate went wrong on real processes. With two sources and no fault, sites cut on different frames, and half of all slates
lacked their keyframe. After one fault the match aired under `slate on`, or a slate beat a source that had the match. A slate ended on the wrong leg, or at no keyframe.

They had one root. The slate was a leg ([slate-key.md](slate-key.md)), so everything after the legs took it for input, and each source had its own.

- The splicer saw a break in the input, and borrowed the match to fill it.
- The standby went on signing spares until it heard the command itself.
- What had passed the legs before the command was published after it.
- While it was up, neither the legs nor the source knew what the input was doing.

**Options.** Only the last was built. The others were set aside by argument, and have no figures.

| where the cut is made | why not, or why |
| --- | --- |
| in the legs, with a patch for each find | Each part after the legs needs its own exception, and a standby's own slate still hides its input |
| at the edges, from a clip that they hold | Every site needs the clip and the command in time, and older edges would show the match |
| in a second publisher, as a takeover from oneself | Edges log a gap at each change of encoder, and RTP numbers leap |
| between the splicer and the framer | It needs a second finder of pictures and keyframes, and the framer would compare the slate's stamps with the match's |
| between the framer and the intake | The framer has found the pictures, their times and their keyframes, and never sees a slate |

**The rules.**

1. Legs, loans and the framer carry the input as if there were no slate. `SlateSwitch` lets their frames into the intake, or the clip's.
2. Only a leader raises it. Once it is due, the publisher opens no further frame, and all input that is not yet signed is dropped.
3. If there is another source, the cut opens an epoch. Spares bear the old one, so none can take a slate's number or follow it.
4. Beacons say that the slate is up, why, and when the last one ended. A follower then gives up its place in the leader's counts, and takes it again from the first frame of the match.
5. A source that takes the lead in a slate raises its own. So the match always comes back through the switch, with its tables and a keyframe.
6. Of two leaders that meet, one that holds the slate stays, and then one that has the match on air.

**Wrong guesses.** `RandomSlates` found each of these in its first 400 worlds.

- A source that moved above its rival left the rival's numbers only when some node objected. Its edges saw a third epoch, and RTP counts that were too low for 400 ms. It now leaves them at once.
- An edge seemed safe if it kept the frames that it held. But once it had played those, it asked for the next number, and a relay had the rival's match under it.
- The beacon said that the slate was down when its last frame had been signed. A standby that saw that beacon and that frame took the slate for a looped file, and took the lead.

In 2 of 200 later worlds, an edge went from one leader's match into the middle of the other's slate, since both bore one run. It now waits for a keyframe there.

An independent check of the change then found three more, all where the two sources differ: [an epoch war](bugs/standbys-slate-starts-epoch-war.md) and
[a missing slate](bugs/standbys-slate-ignores-dead-video.md) if only the standby has the clip, and [a dark spell](bugs/new-standby-unseats-old-slate.md) if only it is upgraded.

**Cost.** These are simulated, on the same seeds before and after.

| `lockstep-lab worlds` | frames missed before | after |
| --- | --- | --- |
| `mixed`, 150 from 31100001 | 89 | 89 |
| `takeover`, 150 from 31200001 | 1,992 | 1,992 |
| `splits --slate-legs --input-dropouts --input-lag`, 100 from 1 | 7,939 | 8,896 |

The last row's slates are looped files. We put its rise down to the wait for a keyframe after one, but did not trace it.

- When the encoder stops, the slate comes later by about the standby's lag.
- A slate that may give way hands over each picture 50 ms after its time.
- The match never returns within a takeover: the new leader's slate first runs to the next keyframe.

**Left.**

- Beacons do not say how new a command is. A parted leader that has missed `slate off` wins when the split heals, and shows the slate until it has the log and a keyframe.
- A source that is cut off from the log with some sites shows them the match until it hears of `slate on`.
- While one source runs the last release, its own faults remain. In one run each, an old leader's slate lost its keyframe beside a new standby that was 100 ms ahead, and an old standby took over at no keyframe.
- A looped file as a leg is still each source's own, and the legs still judge a keyframe by its first packet.
