Packages: index, object. Release: 0.5. Status: current.

# Tests that changed with 0.5, and a second reader's verdict

A fault test may be replaced only by one as strict. I am a model reader who wrote none of these changes. I read every change to an existing test, guard, model, drill and witness check since `08ac6fd3`.
Of the tests that were deleted whole I read the names, and a few bodies. "Follows" means that the test follows an intended change of behaviour. Renames and added cases are left out.
A verdict comes from reading unless it says what was run.

## What was weaker

| Test | Change | What was done |
|---|---|---|
| `TestALaptopRetiresOnlyOnceItHasHandedItsWritesIn` | Deleted with hand-ins. But it also guarded that `retire` takes no write away. | Written again for found records, **and it fails**: see [below](#retire-takes-found). |
| The witness's story `rescue` | Deleted, so no story lost a home of three under load. | The story `resume` has the same faults and checks, with the keepers' word in place of the rescue. It [failed at first](#the-story-resume). |
| The witness with short timers | Unchanged, but deleted objects now stay for 17 minutes, and a part lasts ten at most. So none was collected during a run. | Part 20 of `check.sh` lasts half an hour. Shorter generations would have changed the faults instead. It has not been run. |
| Four tests of tombstones and collection | They came to write only fleeting records, so nothing showed an object's tombstone expire. | They run with both kinds, and pass. My first guess of the time was wrong: a tombstone goes after 32 generations, not 31, as a seat sweeps once in each. |
| `TestARequestFromAnotherMachineIsRefusedJustAfterAPause` | It builds its own client, so nothing showed that a connection passes its pulse on. | `TestARequestLearnsOfAPauseFromItsConnection` |
| `TestAConditionSeesWritesThroughASlowClock` | It stopped asking `If-Unmodified-Since` with the object's own date. | It asks again. The answer is now 412, as the manual says. |
| `TestOneSeatsPromiseIsNoTicket` | Its record lacked the new fields. Without the guard the write was still refused, and only the status differed. | Its record is sound. Run without the guard, the write is now stored. |
| The drill `album` | It repeated the flags that `keyroute settings` adds, and so no longer tested the settings. | It calls the settings' function. It [missed](#the-drill-album) in its one whole run. |

## What stands

| Test | Change | Verdict |
|---|---|---|
| Tests and guards of the fence, leases, plans, offers and wills | Deleted with their code | Follows. `rescued_test.go` and `word_test.go` have what must still hold, with guards. |
| Tests of a rescue's effects on buckets, in `internal/object` | Deleted | Follows. Each needed a lost write to become current. [Their successors](restore.md#the-ten-losses) are in `internal/object/rescue`. |
| `TestSeatForgetsAWrite`, `TestSeatVotesTwice`, `TestPresentMajorityDestroysNothing`, two tests of disk images | The write must be found, and no longer current. | Follows. This is the design's price, and [a limit](../docs/known-issues.md#one-liar-among-five). |
| Two tests of `one-home-stops-all` | They pass on the keepers' word, where they were marked as failing. | Follows. A marked test of the limit remains. |
| `TestAmendmentsRiseWithTheirReservations…` | It no longer leaps a rescue's epochs. | I took this for a loss, as rescued partitions live on. But an origin is always lifted into the present epoch first, and the test of that has the leap. |
| `TestLyingProposerNamesEmptyHosts` | Probes pass again before its last read. | As strict: run without its guard, it reads a wrong answer. |
| `TestAFoundingOpensFewSessions` | The bound is the number of hosts, 66. | Stricter: run, it counts 56 pairs, for which the old bound was 112. |
| The tests of generations | Their length comes from the roster. | Follows. No test has hosts whose rosters disagree on it. |
| `TestWhichDisksAreDoubted`, `TestSoundDisksHoldEveryWrite` | Moved, with the exact start. | Stricter |
| `word.pml`, for `wills.pml` | The same properties, and a switch for each rule | As strict |
| The index's simulator | Half its writes are fleeting. It also checks starts and the past, and has one more fault at dusk. | Stricter. Old seeds of `Dusk` draw other faults. |
| `TestCopyOfASourceThatIsThenDeleted` | Fleeting records | As strict. A kept source would pass it whatever the rule. |
| The tests of guests' snapshots | Guests make none. | Follows |
| `TestAnEarlierFileServesUntilThereIsRoomToRewriteIt` | Deleted. A file from before 0.4 now waits for room. | Follows, and the changelog says so. A new test shows that it stays whole. |
| The page file's model test | It starts from its own list of free pages, not from a file that bbolt wrote. | Follows. The store's tests open files of every format. |
| The tests of dates, SigV2 links and pastes | No date is bumped, a link lasts its term, and a paste ends with `yes`. | Follows |
| `TestWhoeverTakesTheS3PortReadsNoUpload` | It has two accounts and real clients. Other tests pass `--no-s3-tls`. | Follows. It shows nothing for a machine with one account. |
| Two faults of clients, `sparse-night` | They must fail, where they only might. | Stricter |
| `TestRevocationsThatCrossLeaveNoRevokedDeviceWithTheKeys` | A plan is made again when it is confirmed, so this no longer revokes from a stale roster. | As strict with `TestARevocationFromAStaleRosterChangesTheKeysAgain`: run without the rule, that fails. |
| `TestKeptObjectsTakeOneQuotaMoreAndNoOtherRoom` (new) | After it failed, one fill was allowed a third more than the quota. | That is the looseness which the manual already gave a quota. In all it allows 2.5 quotas, where the manual says two. |
| The simulator's check of starts (new) | After two seeds failed, it skips epochs in which no majority answered. | Right: such an epoch may be void, and then no client had an answer from it. Its check of digests still covers every seat. |
| The page file's tests of a sweep and of a commit's cost (new) | They allow for the reserve, and warm up. | Follows. The reserve is meant. |
| `TestSpaceComesBackAndStaysBack`, and repair's other tests of collection | The first checks both ends of the retention. The others write fleeting records, with their old times. | Stricter, and as strict |
| `TestBrowser`, `TestUpgradeOfLaptopsThatARescueGaveUp` | After each failed once, it waits for its set-up to spread before the fault. | As strict. In the second it was 0.4's rescue that lost the entry. |
| The tests of a successor on real processes (new) | After one failed, they vote again if that is advised. | **Looser, and the cause is not traced:** three more partitions were stuck after the first vote. It did not recur in eight runs. It costs a vote, and no data. |
| `TestHistoryTellsWhatEachWriteDid`, the tests of a guest who lets go | A label's new name; a shared set-up | As strict |
| The drill `collect` | Disk must stay for 30 generations, and then come back. | Stricter. The witness's `quota` and `brim` never waited for disk. |

## The story `resume`

Its first run, with seed 100 on two very busy cores, lost nothing, but left 217 partitions stuck. Both keepers' words had covered 807 seats, so the rest had never had an epoch.
The cooperative was a minute old and had spent half of that in a storm, and a partition's first epoch needs all three founders. A rescue used to force those on too. Now they need a successor, though they hold nothing.
The manual tells founders to keep their laptops on together for a few minutes, so the story now waits for the founding, and fails if that does not end. With the same seed it then broke no promise.

## The drill `album`

It ran on two cores of a busy machine. The first run was stopped for lack of time. In the second, one pass with the printed settings fetched 256 photos of 400 and a second pass no more, but the first did not end within 75 s, which is a miss.
The drill as it was then passed, with 395 in 57 s. The runs are not alike: their pass with rclone's defaults, which I did not change, fetched 42 and 262.
So far more photos seem to have slept in the run that missed, and rclone needs over 75 s to give up on 144. That is a guess, and I did not run it again.

## `retire-takes-found`

A laptop that alone has a record which its serving partition lacks is told that it is safe to unplug. Until then the owner could have found the record, for 30 to 60 generations. It is open, as each quick fix has a cost:

| Option | Cost |
|---|---|
| `retire` waits until the record expires | Most such records are failed writes, so a month's wait would be common. |
| It passes the record to another host | One home could then make its forgery look like the word of two. |
| It files the record among the seats' kept items, as for a successor | The most promising. But any host could then add to a bucket's history, so undo must first be shown to pass those over. |

## A set-up that let a standby copy its record

`TestWhatIsSetAsideStaysForItsTimeThoughMoreKeepsComing` failed in a whole run, and then in 14 of 28 processes that each ran it up to three times. In the two failures that were read, the host under test had dropped its record on time.
But a host with no seat had a copy of the planted record, and held the collection up. That is as designed: such a host sets the record aside only once a collector disputes it, and then keeps it for 30 generations more.
No seat had it. The set-up now takes the record from hosts without a seat, and the assertions and times are unchanged. By which call it reached that host was not traced.

## Seeds

On 80e20b7a, seeds 9001 to 9080 of each of the simulator's five kinds passed: 400 in all, each run once.

## From `70b546a5` to `ea763efa`

Another model reader, who wrote none of these changes, read every change to a test, guard, model or lab check that existed at `70b546a5`.
Of tests that are newer, it read only the changes in `5261ed69` and after `70f137d2`. Each run was made once, on two very busy cores, unless a number is given.

### Old forms that now fail

None of these showed a loss or a wrong answer.

| Test | Change | The old form, run on the new code | What was done |
|---|---|---|---|
| `TestWritesAndChangesOfMetadataThatRaceAllEnd` | **Loosened.** It took `ErrChanged` and `ErrOvertaken`, so it passed even if no copy ever ended. | 8 copies of 396 lost their second attempt too. Compare-and-swap has given up the bound of two attempts. | A copy must end within the gateway's 16 attempts, and `ErrOvertaken` fails again. In 14 runs all 5,170 copies ended within four. The design allows `ErrOvertaken`, so this asks more than it guarantees. |
| `TestCopyOfASourceThatIsThenDeleted` | Nine homes for ten, which keeps five seats | Seven seats now go to sleep, and the sixth is not replaced. That is by design: only four homes are then awake, and from ten homes up a sleeper keeps its seat rather than leave fewer than five. With 12 or 14 homes the seats move, but too few are awake to agree on the last collection. | It stands. With ten homes and five sleepers, which is the old fault, it passes. It never turns over seven seats. |
| `TestLyingProposerEmptiesHostsThatHaveSigned` | Nine homes for ten | The read finds no quorum. There are only two standbys, and they have moved on to an epoch of seven by the time the test kills the old seats. | It stands, as the set-up fails and not the rule. Its guard is tried only with five seats. |

### Others that were weaker

| Test | Change | What was done |
|---|---|---|
| `TestLyingSeatsCannotStallAChange` | Unchanged, but two liars of five had become two of seven. | Three lie. It passes, and fails without its guard. |
| `TestFalseRescue` | The same | Left |
| `TestWritesThatStoreNoBytesCannotFillSmallDisks` | The case "markers on many keys" was dropped to save time. | It is back, and passes. |
| `TestAGuestsRulesAreRefusedAndNeverCarriedOut` | Unchanged, but the sweep now ignores the forged rule for its device alone. | The owner must not be shown the rule either. It passes. |
| The index's `FuzzHandlers` | It missed four new methods: lift, leave and the two of batches. | It calls them, and its seeds pass. It has not fuzzed them, and has no seeds in their shapes. |
| `TestAChangeEndsWhateverEarlierBallotsHaveLeft` | 19 homes for 48. That keeps seven seats, but is no large cooperative. | Left. It passes with 48 homes, also with each pattern doubled for 13 seats, within the same limits. |
| The two races to create a bucket | Two scripted orders became 40 random races, with no seed. | Left. It asserts as much and adds a third device, and the scripts hooked calls that are no longer made. But nothing shows that a run meets either old order, and a failure cannot be replayed. |
| The audit's `Away` and unreadable shares | Parity counts as readable. | Left. `Away` excuses fewer failed reads, which is stricter. The shares assume that every such read succeeds, so they are worked out, and not measured. |
| `TestASuccessorThatStartsLaterKnowsTheStateOfItsLaptop` | It no longer checks that a laptop stays awake. | Follows: the roster says that now. |

### What stands, by reading

| Test | Change | Verdict |
|---|---|---|
| The other tests of colluders, liars, traps, limits and sleeping majorities | Four seats of seven for three of five, and more homes | Follows, with the same assertions |
| `TestProposerThatMissedAWriteMergesIt`, the lying warden | 5 s for a minute; 13 seats for seven | Each had stopped catching its guard, and was mended. |
| The tests of nights, and the town's week | Habits are set in the roster. | Follows. The town is told the true habits and no longer learns them, so its figures are a best case. |
| `sparse-night`, `retire-takes-found`, `night-quota`, `get-breaks-off` | They must pass. | Stricter |
| `start.pml` | It covers alike disks, with a switch for that rule. | Stricter |
| Tests of amended stamps, their room, and a shared counter | Deleted with their code | Follows. 300 copies in a row must now succeed. |
| Self-copies that meet a write | `ErrChanged` for success, with the same reads | Follows. The gateway tries again. |
| A self-copy after a write that failed on one seat | It succeeds without that seat, and must last. | Follows. Its case in a new epoch went with lifted stamps. |
| The tests of closings and forged policies | They write through `Update`. | As strict |
| The test of the record quota | Four padded deletions and twelve of versions, for sixteen | As strict in all |
| The tests of kept bytes | Two quotas and one object, for 2.4 or 2.5 quotas. The night is bounded together with the day. | Stricter in all |
| Repair's tests | Pulls for pushes | As strict: the renamed limits are still 5 minutes, 10 s and 8. |
| `TestBlocksOfAFailedOrder…` | Another source sends each block once. | Follows, as a failed pull delivers nothing. |
| Repair's fuzzer | It calls pull, for send. | As strict |
| The audit of needless repair | A join or a stand-in excuses one copy, and not the whole block. | Stricter |
| The repair model's test of waits | 12 hours for 6, and the chance of loss for time with one copy | Follows. The factor of 100 stays. |
| The index's simulator, its guards, and bucket histories | Swaps and batches; two guards moved, and none went | Stricter. Old seeds draw other runs. |
| The lifecycle sweep's tests | Rules are set through the device that sweeps. | Follows, with the same assertions. A restart is only a sweeper that has not run yet, so no new gateway takes up an old rule there. |
| The random test of versions | Its search is pruned and bounded. | As strict: it only rules orders out, and fails at the bound. Most of its seeds, and eight other tests, now skip under `-short`. |
| Guests' listings | No bucket is made to seem a million records large. | Not judged: I did not check that the size no longer matters. |
| The API's open routes | Four more need no token in a header. | Meant, for the page. I did not read their own checks. |
| Reads with all holders asleep, batch deletes, routers without leases | A tighter time, a full batch, one more fault | Stricter |
| `TestALaptopBecomesSteadyAfterAWeekIfOthersSleep` | The seventh turn falls in the dark, and must wait for the eighth. | Follows, and is as exact |

## From `f6aa1d22` to `f676288e`

A third model reader, who wrote none of these changes, read each test file, audit and workload from which a line had been removed. "Fails without" means that the named rule was taken out of the product, and the test was run.

### Made stricter

| Test | Change | Verdict |
|---|---|---|
| `TestRequestsThatMakeManyCallsShareABound` | Batches of 32 keys, for 64 | It still fails without the bound: 933 calls, of 400 allowed. But nothing tested a larger batch, in which 32 deletes count as one call. `TestLargeBatchesShareABound` does, and fails without the bound. Their memory was not measured. |
| `TestOfDevicesThatRaceOneMakesTheBucket` | It compares the write's id, and not its stamp. Seats may copy to end an epoch. | Follows, as a repeat has a later stamp. It fails 3 of 3 if a device does not know its own write. An equal stamp had implied an equal floor, so the floor is now compared too. |
| The audit's `spare_limit` | Lent copies are held to `lend_mb`, and not to the share. | Stricter where nobody lends, and looser by design for `cold-lenders`, whose figures so rest on more disk than the other workloads'. The format's page now says so. Lenders were checked only after the load, and are now checked before it too. |

### What stands

| Test | Change | Verdict |
|---|---|---|
| `TestAListingSaysWhereToFetch` | At least 2 GETs wait, for 3 | Follows: the second starts the listing, so 2 is the least. It fails 3 of 3 if the first does. The upper bound is the same. |
| `TestAForgedPolicyOnOneSeatHoldsUpNoChange` | A cooperative for each liar, and each order of answers | Stricter for one liar. It fails without doubting, and passed 10 of 10 on one processor. The old form could make two liars of three. |
| The twins test, and `ALL_LATE` in `start.pml` | Marks replace twins. | Stricter: the model no longer leaves out any case, and the test has three unlike disks. Two guards are new. The model holds for two epochs, and fails without marks. |
| `TestALockedVersionCanBeBroughtBackThoughEveryClockIsWrong` | Removed | Follows: its delete is now refused, which `TestALockLastsItsTimeThoughEveryClockIsFast` checks. `TestAHiddenLockKeepsItsVersionUntilItEnds` has its undo and collection. |
| `TestTheOnlyOpenHostReturnsFromANewAddress` | Removed | It was an expected failure, and **its case still fails**. That is now [a limit](../docs/limits.md#open-host-renumbered). The new tests all have an address that stays, or a ticket. |
| The metered host | Small calls may pass, up to 1 MB of 3. | Less than the expected failure asked, which was nothing at all. The manual promises the new rule. |
| `TestKeepFollowsTheRouter` | 9 to 11 requests, for 11 | Follows from renewals that are spread. A new test bounds each gap. |
| `TestPartsShareTheirVolumes` | Exactly three volumes in 18 parts, for one in six | Follows, and still spans restarts. |
| `TestReadersSpareASeatWhoseAnswersQueue` | 25 gateways, for one | The same bounds. It does not show that shared rounds spare such a seat. |
| Retries, `TestTheHistoryPassesOverARefusedWriteThoughASeatHasLeft`, `TestAnOldDiskBringsBackNoRefusedWrite`, a deleted bucket's parts | They must pass, or must find the first attempt. | Stricter |
| Slow and half-refused batch deletes | The test's store sets the pace. | As strict |
| A range of 12 blocks | 13 reads | Follows from the small first piece, and is as exact. |
| The release archive, the install from git, the manual's links | Moved | As strict. The archive must also build alike twice. |
| `TestCity`, `member-lines` | Other loads, and a second fast gateway | Measurements. Their earlier figures do not compare. |
| The API's open routes | `/metrics`, `/metrics/cooperative`, `/v1/needs` and `/v1/usage` take lesser tokens. | Meant. I did not read what they show. |
| The rest | New words in messages, signatures of functions, shared set-ups | As strict |
