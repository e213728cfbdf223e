Packages: object. Release: 0.4. Status: current.

# A guest's revoked device read on until the bucket's owner ran

**Found by** a model reviewer of the roster, in a Go test. The manual admitted it. It takes an altered program and a host's help.

**How it showed.** A guest revoked a stolen device and wrote to a shared bucket while its owner was away. The stolen device opened that write.

**Cause.** Only the owner's devices can change a bucket's keys, and guests went on sealing with the old ones.

**Fix.** Nobody seals under a policy whose keys are wrapped to an era that a guest has left. The owner's device renews it unasked when it hears of that, or before its own next write.

**Test.** `TestAGuestsRevokedDeviceReadsNothingLaterWhileTheOwnerIsAway` in `internal/object`.

**Cost.** After a named guest revokes a device or changes their keys, every guest's writes to that bucket get 503 until one of the owner's devices has run. Reads go on.

If the policy has no room for another key, writes get 503 until the owner stops sharing with that guest. The first fix let them go on: `TestAGuestsRevokedDeviceReadsNothingLaterUnderAFullPolicy`.

**Not covered.** A bucket that is shared with `--all`.
