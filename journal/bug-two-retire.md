Packages: status, roster. Release: 0.4. Status: current.

# Two retirements at once left two homes, and `status` did not say so

**Fixed.** **Found by** a model reviewer of the commands. `keyroute retire` called itself off if too few homes were left, but not once it had been interrupted, and `keyroute host --retire` only changes the laptop's terms.

**Effect.** Neither laptop could hand anything on, so nothing was lost. New blocks got two copies until somebody called a retirement off.

**Fix.** The node does that itself, as soon as its roster shows fewer than three other homes that take blocks. Both may be called off; one keeper then runs it again.
A laptop that has said that it is safe to unplug stays retired. Until the news has reached a retiring laptop that is awake, `status` and `doctor` report trouble and name the laptops.

**Cost.** One of the laptop's 64 changes of terms. A laptop that has used them all cannot come back.

**Not chosen.** Calling it off on a verdict too: a disk that is sick for 15 s would then end another laptop's retirement. `status` reports that state.

**Tests.** `TestALaptopCallsOffARetirementThatLeavesTwoHomes`, and "two retire at once" in `TestSpaceSaysWhyWritesStop`.
