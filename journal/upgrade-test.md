Packages: upgrade. Release: 0.2. Status: current.

# Proving that a release's data still opens

**Problem.** Once 0.1 was out, its disks had to open in every later version. Laptops also upgrade one by one, with nobody to order it, so
old and new nodes must work together. The next changes touched chains, policies, the roster's fold and the mesh's frames at once.

| Option | For | Against |
|---|---|---|
| Golden bytes for each format | Fast, and names the format that broke. | Covers only the formats that someone thought of, and no meeting of old and new nodes. |
| A cooperative's directories, committed as an archive | Needs no history. | A binary file that nobody can review, and again no old node. |
| **Build the released commit in the test** | The real program writes the data, and then runs beside the new one. A release adds one line. | Needs a checkout with its history, and skips without. |

Only the last was built: `e2e/upgrade_test.go`. One test upgrades six nodes in turn, and takes 12 s. The other upgrades all at once after a
rescue, so that nothing comes from an old node's memory, and takes 34 s. Both run beside the other tests.

**What failed.** The first version hung after one upgrade. The test's nodes listen on port 0, so a restarted laptop had a new port, and its
gateway knew no other peer. The test now swaps tickets after each restart.

**What it does not show.** It has three homes and no faults. `lab/witness/upgrading` upgrades nodes in the middle of the witness's faults.
