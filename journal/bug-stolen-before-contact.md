# A device that was stolen just after `recover` held every era

**Found by** a model reviewer of the roster, in a Go test. The manual admitted it. It takes an altered program and a host's help.

**How it showed.** The file that `keyroute recover` left gave the era that the device's own revocation began, and all later ones.

**Cause.** The command could not know the present era, so it stored the whole chain, and the node cut that down at its first contact. Until then the device was in no roster either, and could not be revoked.

**Fix.** `recover` makes that contact itself, through the ticket's nodes, from a spare port and with a scratch copy of the roster. The device is then enrolled, and holds no later era.

**Test.** `TestARecoveredDeviceHoldsNoLaterEraAndCanBeRevoked` in `e2e`.

**Cost.** `recover` uses the network, and waits up to 15 s.

**Not covered.** If it reaches nobody, it keeps the chain as before and says what that means. Refusing would leave a member who is offline unable to prepare a device, and the other way out is to ask for the phrase twice.
