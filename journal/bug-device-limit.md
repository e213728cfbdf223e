Packages: roster. Release: 0.4. Status: current.

# After 32 devices, revoked ones too, the phrase set up no more

**Found by** a model reviewer of the roster, in a Go test.

**How it showed.** A member who is not senior tried her phrase on a fresh directory each month, and revoked that again. In under three years `recover` was refused for good.

**Cause.** The bound on what one member can make every node store counted revoked devices with the rest.

**Fix.** Up to 256 revoked devices do not count. The roster bounds them apart, so no later claim can crowd a revoked device out of it either.

**Test.** `TestRevokedDevicesMakeRoomForOthers` in `internal/roster/ledger`.

**Cost.** With an altered program, a member who is not senior can make the roster keep 320 claims and 288 revocations, where it was 32 of each.

**Not covered.** There is still a limit: 288 devices in all, or 24 years of monthly drills. A member with 32 that are not revoked needs one of them in order to revoke another.
