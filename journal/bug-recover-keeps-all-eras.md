Packages: status. Release: 0.4. Status: current.

# An interrupted `recover` left every future key on the device for good

**Found by** a model tester of the operator's tools, who killed the command between two of its files and ran it again: 2 runs of 2.

**Cause.** The first run had stored the whole chain of eras. The second moved that file into a folder of leftovers, where nothing cut it back.

**Fix.** [The chain is never stored](bug-stolen-before-contact.md), which has the tests and the cost.
