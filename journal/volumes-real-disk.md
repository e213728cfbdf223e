Packages: block. Release: 0.5. Status: current.

# Room for the index on the real disk

**The problem.** Hosts compared their use only with what they offered. Five laptops that offered more than they had were filled to the last byte, after which no index could commit a deletion. A model tester found it.

**Blocks.** A host now measures its disk each second, and spare copies, writes, repair and new records [stop in that order](../docs/contributors/space.md#full-disks).
Scaling the limit for writes by the disk's share of the offer was rejected on paper: a large offer beside small homes has a low limit already, and would have lost most of it. The limit is capped at 85% of the real room instead.
That keeps less for repair than the cooperative's plan wants, but the offer is then untrue, and `doctor` says so.

**Other programs.** No margin holds against those. Neither option was measured against the other.

| Reserve | Against |
|---|---|
| A ballast file, cut when a commit fails | Whatever is filling the disk races for the room. If root has used ext4's reserved blocks, freeing some gives an ordinary user nothing. |
| **Written zeros at the end of the index file** | It holds nothing on a file system that copies on write. |

**What was seen.** Five hosts on memory disks of 90 to 150 MB had 3,000 objects. A loop on each then took every free byte, again and again.
Reads, listings and deletes went on, also after all five were killed, and after they lost their notes as in a power cut. In three runs 2,900, 2,800 and 2,100 deletes passed. In the last two, which kept deleted records, the rest got 507.
Reads then outlasted three more power cuts. Once the loops' files were removed, writes worked within 5 s.

**What is left.** A disk that 0.4 has already filled has no reserve. After the upgrade it still needs its keeper to free some space, as `status` says. In one run the objects that were read back after that were all there.
