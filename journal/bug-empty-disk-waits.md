Packages: repair. Release: 0.4. Status: current.

# Among many homes, an emptied disk waited hours for its blocks

**Found by** model testers of the core and of overload, once each. Among 41 homes, 57 blocks of a host that woke with an empty disk had no third copy after 152 s. In another such run one block of 44,700 had none after 150 s.

**Cause.** Above 16 homes a start compared only three of the host's volumes. Backups lie on few volumes, so those three were usually empty everywhere, and the loss waited for the routine comparison of up to 12 hours.
A simulation of 18 homes shows that. Neither tester's run was repeated, so it is only the likely cause of the single block.

**Fix.** Every start compares all of the host's volumes, which also finds what an old image lacks.

**Cost.** One call to each host that shares a volume, about 160 among 600 laptops. They are put off by up to a minute there, so that hosts which start together do not all call at once.

**Test.** `TestWipedDiskIsRefilledThoughMostVolumesAreEmpty`, with 18 homes.
