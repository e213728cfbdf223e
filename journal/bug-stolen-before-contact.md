Packages: console, node. Release: 0.4. Status: current.

# A device that was stolen just after `recover` held every era

**Found by** a model reviewer of the roster, in a Go test. The manual admitted it. It takes an altered program and a host's help.

**How it showed.** The file that `keyroute recover` left gave the era that the device's own revocation began, and all later ones.

**Cause.** The command could not know the present era, so it stored the whole chain, and the node cut that down at its first contact. Until then the device was in no roster either, and could not be revoked.

**Fix.** The chain is never stored. `recover` makes that contact itself, through the ticket's nodes, from a spare port and with a scratch copy of the roster. The device is then enrolled, and is given the present era only.
If it reaches nobody, the device gets no era. A member who is past era 0 is then told, by the command, by `status` and by S3, to run `keyroute device rekey` on it.

**Tests.** `TestARecoveredDeviceHoldsNoLaterEraAndCanBeRevoked` and `TestADeviceRecoveredOutOfReachGetsEveryBucketFromThePhrase` in `e2e`, and `TestARecoveredDeviceThatReachedNobodyHoldsNoLaterEra` in `membership`.

**Cost.** `recover` uses the network, and waits up to 15 s. Out of reach, a member who has changed keys types the phrase a second time, and guests with an `--all` code need a new one.

**What failed.** The first fix stored the chain and cut it after the contact. That left it on the disk of a device that reached nobody, or whose command was interrupted.
