# A feed that came in lumps was taken for stalled

- **Found by** an independent check of the clients, with `ffmpeg -re -i clip.ts -c copy`, which sends a third of a second at a time.
- **How it showed.** An edge that played every frame failed `/health` in 47 to 71% of polls, logged three stalls a second, and stood on the wall with "up to 887" missed.
- **Cause.** The edge called itself dry 60 ms after a frame unless the next was due within 100 ms, even when it held that frame.
- **Fix.** An edge that holds the next frame is dry only if the pause is 0.5 s longer than the last frame's own time. The record gives such a pause to the frame before it.
- **Tests.** `PlayoutTest.ThePausesOfAFeedThatComesInLumpsAreNoStalls`, `PlayoutTest.APictureASecondIsNoStallButALongerPauseIs`, `Ledger.TheUsualPausesOfAFeedLeaveNoHoleInItsRecord`, and `tests/cases/alerts/lumpy-feed-false-stalls.py`.
- **Cost.** An encoder's pause of under 0.5 s that loses no packet is no longer logged, or counted in `no_input_seconds`.
- **Wrong guess.** That the playout's rule was all. With no stall to explain them, the pauses became holes in the record: 0.3 s unrecorded in the report, and "up to 140" on the wall.
- **Left.** With a thin, lumpy feed, the check saw edges change their supplier every 0.7 s, since a relay looks starved in each pause. That cost no frame on loopback.
