# A second or restarted sender spoiled a simple-profile RIST input

An independent check of the clients found both (`rist-simple-second-sender`, `rist-simple-sender-restart`), inside librist. Lockstep now speaks
RIST itself, and each sender has a flow of its own, which `RistInput.TheSimpleProfileTellsSendersApartAndLosesNothingOfOneThatFollows` holds.
