# A named pipe that was made again was never read

- **Found by** an independent check of the clients: 240 of 240 frames missing, and nothing in the log.
- **Cause.** The source waited for ever on the removed pipe.
- **Fix.** While a pipe is silent, the source looks ten times a second whether its path names another.
- **Test.** `PipeInput.FindsOneThatIsMadeAgain`.
