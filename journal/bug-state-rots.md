Packages: repair, roster. Release: 0.4. Status: current.

# A flipped bit in a small file of state was believed

**Fixed.** **Found by** a model reviewer, who asked which files besides [`rescues.cbor`](bug-rescues-rot.md) had no checksum. It was shown in tests of the packages, and not with real processes.

| File | How it showed |
|---|---|
| `repair/collect.v1` | Garbage was erased after about half of `collect_grace`. The index had still called it garbage twice. |
| `repair/verdicts.v1` | A monitor's count of silence rose. One monitor makes no verdict. |
| `week.json` | A laptop signed the weekly settlement early. |
| `terms.json` | A laptop that gave 30 GB signed that it gives 10 GB. No release had that file. |

No flip was seen to crash a node. A write cannot be torn, as each file is replaced by a rename.

**Cause.** No checksum.

**Fix.** These and all other files in `repair/` begin with a line that has one, and a damaged file counts as a missing one. A file without the line is an earlier release's, and is read as before until it is next saved.

**Rejected.** A checksum at the end, as `rescues.cbor` had. A flipped length can make such a file a whole CBOR value, which looks like an earlier release's.

**Left alone.** The cache of peers: an address that has rotted does less harm than dropping them all. The keys, the roster and the listings' packs have checks of their own.

**Tests.** `TestNoFlippedBitOrTornEndPassesForAValue`, `TestARottenCountOfVisitsDoesNotShortenTheGracePeriod`, `TestAMonitorBelievesOnlyWholeCounts`, `TestARottenDigitDoesNotEndAWeek` and `TestARottenWishIsNotSigned`.
`TestStateOfEarlierReleasesIsRead` and `TestAWeekThatAnEarlierReleaseBeganGoesOn` open the old form.

**Cost.** 18 bytes a file. The two `.json` files are JSON only from their second line.
