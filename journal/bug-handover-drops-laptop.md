Packages: api, console. Release: 0.4. Status: current.

# A laptop that was added during a hand-over was removed without a word

**Found by** a model tester of the commands, on real processes.

**How it showed.** A keeper proposed `home handover`, and added a laptop while the votes came in. When the motion carried, that laptop was out, and all that it held had to be copied again.

**Cause.** The motion names the laptops as of its proposal, so that a former keeper can add none later. `device add` did not look for one.

**Fix.** `device add` takes the keeper's vote off a pending hand-over in the same step as the claim, and proposes it anew with the laptop. `vouch` refuses one that leaves a laptop out.

**Test.** `TestALaptopAddedDuringAHandOverGoesWithTheHome` in `internal/membership`.

**Cost.** Those who had voted must vote again.

**Not covered.** A laptop that is added from a device that has not heard of the proposal, which another of the keeper's made. It is listed as removed, so others copy from it.
