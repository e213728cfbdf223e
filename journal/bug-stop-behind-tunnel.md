Packages: s3. Release: 0.4. Status: current.

# Behind a tunnel, one stop makes `aws s3 sync` exit with 0 and files missing

**Fixed for a service under systemd,** whose second unit [answers 503 in place of the node](bug-upgrade-closes-port.md) (`TestAServicesS3PortCannotBeTaken`). Elsewhere nothing is running when the tries fail. That is a case of [silent-timeout](bug-silent-timeout.md), and shares its row and its expected failure.

**Found by** a model tester of the fixes.

**How it shows.** The cli had default settings, and went through a relay that accepts and then closes while the node is down, as `ssh -L` does. After one clean stop it exited with 0, with 1 or 2 of 8 files stored, in 2 runs of 2. A kill did the same. Real ssh was not run.

**Cause.** The stop's 503 uses up one try. The tunnel turns the other two from refused connections, which the cli reports, into closed ones, whose error it loses. That is inferred from the control, which had no tunnel and passed.

**What to do.** Without that service, run the sync again after any stop.
