Packages: status. Release: 0.4. Status: current.

# A laptop that died before its upgrade counted as running, and blocked a rescue

**Fixed.** **Found by** a model tester of the operator's tools.

**How it showed.** Two of three laptops were upgraded, and the third died while it still ran 0.3. `status` said both to rescue and to upgrade it, and `rescue` refused because it "runs another version".

**Cause.** A call names a peer's protocol from the last handshake, and the session outlives the peer.

**Fix.** `status` and `rescue` ping each such laptop, which every protocol answers. One that is silent for 4 s is asleep or unreachable, like any other.
A [removed laptop](bug-removed-not-upgraded.md) is still named after it has gone, as that warning keeps people from wiping it, and `--without-removed` passes it over.

**Tried first.** Forgetting the protocol when a call ends in silence. No call did, as each ended early on the old session's number.

**Test.** `TestALaptopThatDiedOnAnotherVersionIsNotTakenToRun`. The tester's script fails on 4074b6d, and passes.

**Cost.** Up to 4 s more for either command, while such a laptop is off.
