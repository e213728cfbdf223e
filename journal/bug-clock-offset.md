Packages: s3. Release: 0.4. Status: current.

# Correcting a clock shut out the device's own S3 clients

**Found** by a model tester of the clients. With `clock_offset` at an hour, aws, rclone and boto3 on that device got RequestTimeTooSkewed for everything.

**Cause.** Signatures were dated by the corrected clock, and local clients sign by the system's.

**Fix.** A request from loopback that is signed in its header may fit either clock.

**Test.** `TestAClientOnTheSameMachineMaySignByItsUncorrectedClock`.

**Cost.** None.

**Not done.** Links go by the corrected clock alone. One that could fit either would come alive twice.
