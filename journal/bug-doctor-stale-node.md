Packages: status. Release: 0.4. Status: current.

# `doctor` called the versions good on a node that had not been restarted

**Found by** a model tester of the operator's tools. A keeper replaced the program and left the node running 0.3. `doctor` said that every laptop speaks this device's protocol.

**Cause.** It compared the other laptops with the command's protocol, and not with the node's.

**Fix.** A node's report states its protocol. If that is missing or is not the command's, `doctor` says to restart the node.

**Test.** `TestDoctorNoticesANodeThatWasNotRestarted`.
