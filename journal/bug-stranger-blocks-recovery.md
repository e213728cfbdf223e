Packages: rpc, mesh. Release: 0.4. Status: current.

# One address stopped every recovery from a phrase

**Found by** a model tester of the network.

**How it showed.** Eight keys at one address began requests and never finished them. A recovered device, which is a stranger until its introduction is read, was told "busy" for as long as that went on.

**Cause.** The mesh counts strangers by address, but the calls above it counted them by key, and places went to whoever came first.

**Fix.** A stranger's datagram carries its source. The strangers' 50 calls a second are shared fairly among sources, and when their places are full, the source that has most gives up its oldest call.

**Test.** `TestStrangersCannotKeepANewDeviceOut`.

**Cost.** None for admitted devices. A new device still shares its turn with strangers at its own address, and a flood from very many addresses slows it.
