# Many outputs made each other late

An independent check of the clients found keyframes 13 to 24 ms late at the last of 64 outputs, which one thread wrote in turn. Large frames are
now left to the outputs' own threads: 5.4 ms at most in one run. `Outputs.ALargeFrameOnManyOutputsIsLeftToTheirThreads` holds that.
