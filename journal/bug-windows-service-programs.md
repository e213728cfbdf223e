Packages: launch. Release: 0.6. Status: open.

# On Windows a service's commands do not follow its upgrade

**Open.** **Found by** a model reviewer of the manual, which admitted it.

**Cause.** The service's account writes the programs that it fetches, and also the record of their hashes. So a command refuses to run them as its user.

**Not built.** The command would have to check the program against a roster that the service cannot have written.

**Test.** `TestTheCommandsOfAServicesNodeFollowItsUpgrade` is the expected failure. It compiles for Windows, and has never run.
