# Under the sanitizers this flood takes a whole processor to send and another to read. Two virtual
# processors can share a core, so tests beside it would decide how fast the relay is.
set_tests_properties(intruders.ProcessTest.JunkAndAChildThatNaksEverythingCostNoFrameAndLittleLog
                     PROPERTIES RUN_SERIAL ON)
