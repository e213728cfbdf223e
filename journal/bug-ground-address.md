Packages: mesh. Release: 0.4. Status: current.

# A host with a ground address drew another node's packets

**Found by** a model reviewer of the manual, which admitted it. It takes an altered program, and about 2^32 keys for a chosen victim.

**How it showed.** In simulation, a host whose address shared 32 bits with a member's device linked to all 40 others and dropped what it drew. 364 of 800 routed packets arrived.

**Cause.** Labels name nodes by 32 bits, and forwarders matched the destination by those too, though each packet has its 64. A sender never avoided that hub either, as it took it for the destination.

**Fix.** Nodes keep their neighbours' paths as whole IDs, which they work out from the signed keys anyway. The destination, loops and roots are matched by those. With the same attacker all 800 packets arrived, on each of ten seeds.

**What a ground address still wins.** A match with a node on the way draws the packets that this node would have forwarded. Any host gets such a place by linking, and senders route round it in the same way. That was reasoned, not run.

**Not taken.** Wider hubs would halve the chains that fit a label. Salting them by the roster would break routes between nodes whose rosters differ.

**Test.** `TestAHostWithAGroundAddressDrawsNoPacketsOfItsTwin`.

**Cost.** Four more bytes of memory for each hop of each neighbour's paths. Nothing changes on the wire.
