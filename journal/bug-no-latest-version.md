Packages: object. Release: 0.7. Status: current.

# A page of versions named none as the latest

**Seen.** The scene `group` froze a gateway for eight seconds during a listing of two versions. The page had both, and neither had `IsLatest` (P23).

**Cause.** A batch lists the heads, then the versions' own records, and leaves out those that were made in between. If they fill the batch, the page needs another. That one listed the heads again, and its head named as the latest a version that had been left out. 0.6 has the same code.

**Fix.** A key keeps its first head for the whole page. Starting the key again would also do, but might never end beside a busy writer.

**Test.** `TestAPageOfVersionsBeginsWithTheLatestWhileMoreAreMade` failed without the fix with the gate's seed, and in six of eight unseeded runs.
