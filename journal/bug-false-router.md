Packages: mesh. Release: 0.4. Status: current.

# Anyone on the LAN could fill a node's memory by posing as its router

**Fixed.**

**Found by** a model reviewer of the history, by reading. It takes a hostile program on the same network, as on shared Wi-Fi, and `port_mapping`, which is on by default.

**Cause.** goupnp fetches the description that any answer to a search names, and decodes it and each SOAP answer with no limit but time.

**Fix.** One search, or one mapping, may read 1 MiB of bodies in all.

**Test.** `TestAFalseRouterCannotFillMemory`. Without the fix, a description of 2 MiB was taken whole. Memory was not measured on real processes.

**Cost.** The package sets goupnp's default HTTP client, which behaves as before for other callers.

**The second fix.** Such a program could still keep the port from being mapped, and have the node send a GET to an address of its choice.
A search now takes only the default gateway's answer, requests go only to that address, and no redirection is followed (`TestOnlyTheRouterIsBelievedInASearch`, `TestAFalseRouterCannotHaveAnotherServerAsked`).
A UPnP router that is not the default gateway is no longer used, as with PCP and NAT-PMP.
