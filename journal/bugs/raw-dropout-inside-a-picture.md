# On raw UDP, a dropout of 7 ms inside one picture played it with packets missing (open)

**Found** in the simulator, by `worlds mixed --seed 5000022 --input-dropouts --recurring-content --new-routes`. Frame 1996 came out with 4,324 of its 9,588 bytes.
Presumably the 28 lost packets held 16 of video, which no counter shows. **Not traced, and no fix has been tried.** That world is an expected failure.
