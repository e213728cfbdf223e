Packages: mesh, status. Release: 0.6. Status: current.

# `doctor` called a lasting address good that led nowhere

**Fixed.** **Found by** a model tester of the network, on real processes behind Linux routers.

**How it showed.** The address had the right name and a wrong port. Every device called it good, and after all homes were renumbered none found another.

**Cause.** Nothing kept whether the address had ever answered.

**Fix.** A node greets the address from a new port, which no hole lets in, and expects that laptop's key. `doctor` warns if the only addresses are silent ones.
A device in the laptop's own home often cannot try it, and says so.

**Tests.** `TestALastingAddressWithAWrongPortIsSilent`, `TestTheDoctorAsksForAWayBack`.

**Cost.** `doctor` also warns while that laptop sleeps. A router that lets in any port of an address that it has sent to can still pass for one that forwards.
