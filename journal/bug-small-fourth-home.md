Packages: quota, roster. Release: 0.4. Status: current.

# A fourth, smaller home stopped every write

**Found by** a model tester of the core. Three homes of 300 MB held 60 MB. A fourth joined with 40 MB. Every PUT then got 507, every quota fell from 150 to 20 MB, and nothing warned.

**Cause.** From four homes up, `roster.Space` kept room to repair the largest home, and the other three then hold only what the smallest does. Three homes keep no such room.
A host's limit fell among more homes too, as it allows for the lightest home to fill first.

**Fix.** The space is the largest that the cooperative's present homes gave at any stage of their joining (`roster.Stages`). Hosts' limits share it out, and the others take what a small home has no room for.

**Two promises meet here**, and these disks cannot keep both: that growth fails no request, and that writes stop while a lost home can be repaired. The data is no less safe than before the fourth home came, so writes go on.
`status` says when a large home could no longer be repaired in full, and which home should offer more. Once four homes could repair one, any that joins keeps both promises.

| Option | Why not |
|---|---|
| Never less than the third largest home offers, whoever came first | Cooperatives that were founded with four unequal homes would lose the room for repair that they have. |
| Only warn at admission | Writes would still stop with the disks a fifth full. |

**Tests.** `TestAHomeThatJoinsTakesNoSpaceAway`, whose homes join in turn, and `TestHomesThatJoinTakeNoRoomForWritesAway`, which fills the disks.
