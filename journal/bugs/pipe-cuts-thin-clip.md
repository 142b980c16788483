# A thin clip that was copied into a pipe lost a sound frame

**Found** by an independent check of the clients. With `cat clip.ts > pipe` at 400 kbps, frame 99 of 240 was skipped as damaged.

**Cause.** The reader made its reads small only once something was waiting, so the first piece to be held was 64 kB, or 1.3 s of that stream. The framer
took the pause after it for a break.

**Fix.** Every read is cut into pieces of seven packets, each with its own time. The two sizes of read are gone.

**Test.** `PipeQueue.AThinClipThatIsReadAtOnceGoesOnWithNoLongPause`.

**Cost.** A fast pipe hands on as many pieces as a UDP input does.
