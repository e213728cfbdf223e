# Two retirements at once left two homes, and `status` did not say so

**Found by** a model reviewer of the commands. `keyroute retire` calls itself off if too few homes are left, but `keyroute host --retire` only changes the laptop's terms.

**Effect.** Neither laptop can hand anything on, so nothing is lost. New blocks get two copies, as when one of three homes is dead, and their third once a retirement is called off.

**Fix.** `status` and `doctor` report it as trouble, name the laptops, and say what to run. Writes go on.

**Test.** "two retire at once" in `TestSpaceSaysWhyWritesStop`.
