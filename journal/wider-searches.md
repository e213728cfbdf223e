Packages: lab. Release: 0.4. Status: current.

# Wider random searches, on the fixes

Model reviewers of 0.3 had written these searches, which are not in the repository. They ran again at 082ebb9, changed only so that they compile.
Those of the index, like its stock simulator, demand a linearizable history, and service soon after the faults end. They also accept errors of quota.

| Search | Size | Result |
|---|---|---|
| RPC through loss, copies, delays, restarts and altered packets | 8,134 seeds from the first, 976,080 calls | Nothing |
| Any frames from hosts, members and strangers, in whole meshes | 46 fresh seeds, 398,796 packets | Nothing |
| The mesh through nights, new addresses and clocks set back | 208 fresh seeds | Nothing |
| The index with rot, stalls, crowding, growth, retiring and revoking | 200 fresh seeds, and 50 with nights | Nothing |
| Rescues whose lost seats return at random times | 150 fresh seeds | Nothing |
| 36 nights each, with parking, expiry and long absences | 40 fresh seeds | Nothing |
| A disk that fails for good during a change of seats | 150 fresh seeds | One stayed frozen: [`dead-disks-veto`](bug-dead-disks-veto.md) |
