Packages: mesh. Release: 0.4. Status: current.

# Twelve strangers halved the hosts' links

**Found by** a model tester of the network, in the simulator.

**How it showed.** With twelve nodes of other rosters at three addresses, a host's links to other homes fell from 19.8 to 10.9.

**Cause.** A host that most neighbours do not know keeps only a leaf's few links. It counted what strangers said of it too.

**Fix.** Only admitted neighbours count.

**Test.** `TestStrangersDoNotThinTheHostsLinks`.

**Cost.** None.
