Packages: era, api. Release: 0.4. Status: current.

# Crossing revocations left later writes readable

**Found by** a model reviewer of the roster, in a Go test and on real processes.

**How it showed.** Two devices were revoked, each by a command that had not heard of the other. Both said "it cannot read what is written from now on".
Each had given the new era to the other's revoked device, and writes went on in that era.

**Cause.** The command numbered the era from the roster as it was when it started, and gateways did not ask whether the era had leaked.

**Fix.** A gateway seals nothing while its member's era, or the bucket's owner's, is held by a revoked device.
`device revoke` and `device rekey` look again once a laptop has heard of the change, and begin further eras while they still have the phrase.

**Tests.** `TestNothingIsSealedInAnEraThatARevokedDeviceHolds` in `internal/era`, and `TestRevocationsThatCrossLeaveNoRevokedDeviceWithTheKeys` in `internal/membership`.

**Cost.** If the revocations meet only after both commands have ended, that member's writes get 503 until `keyroute device rekey`. The refusal and `status` name that command.

**Not covered.** A member who revoked a device under 0.1 or 0.2 writes on with their first keys until they run that command, as `status` asks them to. Refusing would stop their backups at the upgrade.
