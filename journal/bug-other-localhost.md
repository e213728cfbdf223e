Packages: gateway. Release: 0.4. Status: current.

# Another user could receive what clients sent to `localhost`, while the node ran

**Fixed.** **Found by** a model reviewer of the fix for [port-taken](bug-port-taken.md).

**How it showed.** With the node on `127.0.0.1`, another program could listen on the same port of `[::1]`. The node prints only numeric endpoints, but the manual offers `BUCKET.localhost`, and clients commonly try `[::1]` first for that name.

**Cause.** `localhost` has two addresses, and the node and its service's holder took one.

**Fix.** Both take the other too. The node serves on it, since only Linux can hold a port without listening. If another program has it already, the node warns and runs: stopping would protect no client.

**Tests.** `TestARunningNodeHasBothAddressesOfLocalhost`, and one more address in `TestAServicesS3PortCannotBeTaken`. It has not run on macOS or Windows.

**Cost.** The limit on connections holds for each address. Two nodes can no longer share a port number, one on each address.
