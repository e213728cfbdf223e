Packages: check. Release: 0.6. Status: replaced by [the check of 0.7](outside-check-of-0.7.md).

# The last outside check of 0.6

A model tester, which had written none of the product, checked commit a0ca2ee1 against the round's 157 promises.

**The result.** None of this tester's runs lost a write or gave wrong contents, but for one that tried a known issue on purpose. [Some scenes](#scenes-and-other-testers) that others played failed. 58 promises held, many of them only in the part that was tried. 86 are broken, nearly all by [known issues](../docs/known-issues.md), and the rest by last finds. 13 were not checked.

| Find | Promise | What happens |
|---|---|---|
| `sigv2-refuses-some-reads` | P75 | With SigV2, boto3 gets 403 `SignatureDoesNotMatch` for GetObjectRetention, GetObjectLegalHold, GetObjectAttributes and GetBucketEncryption. It leaves those parameters out of its signature, and the gateway demands them. SigV4 works. This had been a lead, and was no known issue at that commit. |
| `rescued-null-gets-an-id`, by another way | P115, P117 | It also shows if the restore had left the `null` version out, and put no earlier contents in its place. Nothing is lost. |

## Method

Every node was a process of the unchanged program, on loopback, in a network namespace. Clients used S3, the commands, and the page in Chromium.

**The loads** are an earlier model tester's. Two devices of an owner and one of a guest race on single keys, with conditions, versions, tags, locks, Completes and deleted buckets. They also write, copy, list and read many other keys.
Meanwhile nodes fail at random. Each request and reply is recorded, and a checker looks for an order that explains them. At the end all is read back, and again without one home.
The tester read that checker, and planted six violations in a record: a lost object, an old version, a hidden key, an invented key, a missing version and a false 404 in a race. It caught all six, and passed the true record.

What this cannot show:

- The runs took half an hour, on six cores of a busy machine. Each load made only some tens of requests a second.
- The loads' disks were in memory, so a missing fsync would not show. There was no NAT, no delay and no altered program.
- The faults keep within the known limits. For example, only one home ever loses its disk. Days pass by `clock_offset` or by short generations.

## Runs

These are all the tester's runs on a0ca2ee1. A rollout's later releases were the same source under other version numbers.

| Run | What it did | Result |
|---|---|---|
| `three` | 3 homes, 150 s: kills, pauses, cuts and packet loss, of gateways too | Held, over 5,760 requests |
| `four` | 4 homes, 240 s: kills, pauses, cuts, splits, reboots, rot, and old or empty disks | Held, over 7,996 |
| `long` | 5 homes, 240 s, generations of 1 s: a laptop stays away beside kills, splits and an old index | Held, over 7,911 |
| `eight` | 4 homes of 2 laptops, 180 s: wrong clocks, full and empty disks, splits, two retirements | Held, over 11,165 |
| `away` | 4 homes, 150 s, 8,000 keys: the owner is away, with power cuts, rot, and an emptied or old index | Held, over 19,418 |
| `night` | 20 homes, two nights, with reboots in the morning | **Failed** one check. All 7,505 requests were right, and all 1,355 blocks were in three homes. But four minutes after the morning, `status` did not say "Nothing to repair". The log cut off what it said. |
| `night2` | The same load, to see that line | **Failed** the same check. All 17,461 requests were right, and all blocks were in three homes. `status` said that laptops were catching up, which is what `status-catching-up-for-minutes` describes. The load's checker allows that sentence, but only in its earlier wording. |
| `locks` | 128 compliance locks, with faults and clocks that jump | Held. None ended early. |
| `days` | Lifecycle rules against a model, with 446 versions due | Held |
| `details` | 120 checks of S3's details, keys, locks, rules, undo and privacy | 119 held. **One failed**: a copy put 3 MB on the wire. See the next two rows. |
| `copybytes` | The same with 64 MiB, counting all traffic | **Failed**: 35 MB moved after a copy between buckets. The check was wrong to count spare copies. |
| `copybytes-spares`, `copybytes-nospares` | The same, counting the gateway's and the laptops' traffic apart | Held. Without spare copies, the laptops sent each other 6 kB. |
| `commands` | 44 checks of settings, TLS, metrics, notices, revocation and votes | Held |
| `outage` | Two homes of three away, reboots, the keepers' word, the last laptop, and all disks put back | Held. It met `several-old-disks` on purpose: a device that had not seen the last write got the one before. |
| `more` | 8 homes: sleeping holders, an expelled keeper, a full quota | Held |
| `extra` | A slow line, the room for kept objects, a copied index | Its set-up **failed** in one part, as it cast two votes where three are needed. The others held. |
| `extra2` | The same, with three votes | Held |
| `demo` | The demo without root, a founding, a newcomer | Held |
| `page`, `member` | The page in Chromium; a phone's calls, backups, a stalled client | Held |
| `sigv2`, and its control | Four reads by boto3 | **Failed** with SigV2, and held with SigV4 |
| `clients` | 150 s of kills and pauses: 49 OpenTofu applies, 79 delta-rs appends, duplicity and rclone | Held |
| `sharing` | 120 s of random sharing, new keys and writes, against a model | Held |
| `odd` | 36 odd names through clients, links, forms and a zip | Held for rclone and aws. s3cmd and `unzip` change control characters, a zip encodes a backslash, and a form expands `${filename}`. |
| `leads` | Links and keys; 400 files dropped on the page through five outages | Held, but for the SigV2 refusals |
| `downloads` | Downloads that are cut, in Chromium | Held. None was kept as whole. |
| `soak`, `restores` | Meant as the next two | **Failed** in the harness, which loaded the wrong helper. One timed out and one was stopped, with no result. |
| `soak2` | 13 backups over 73 days, with kills and pauses | Held. All restored, and none was old enough to be pruned. |
| `restores2` | 7 interrupted restores | Held |
| `undo`, `probe` | Random histories in 8 buckets, with undo and `history forget`; odd keys | Held |
| `holes` | A lost majority with blocks missing, a successor, a restore of 51 buckets, and `lacking --copy` | **One `null` version got an id.** All else came back. |
| `null1`, `null2`, `nullcontrol` | That case alone, twice with tags and once without | **Showed it** each time, so tags were not the trigger. |
| `nullcontrol2` | The same, with no block missing | Held |
| `fromold`, `midop` | From 0.4, also with Completes and DeleteBuckets cut short. Then undo, collection, retiring and recovery. | Held |
| `rollout` | 0.5 to 0.6 to a later release, by vote, with trials killed, frozen and withdrawn | Held, over 1,715 requests. 12 got no answer, and the script itself stops a gateway. |
| `theseus` | 5 homes under load: swapped, old and emptied disks, and a dead laptop | Held, over 2,083 requests with no refusal |
| `forfeit` | A guest leaves, forfeits and is readmitted | The owner's objects stayed. Another member's readmission was refused, as the expulsion was not settled yet. |

On the way, the tester's scripts were tried on 8fd0e520. Those that failed there had the tester's own mistakes, but for `sigv2`. They count for nothing here.

## Scenes and other testers

Others played the scenes of [the checker](../check/README.md) on the same commit. [Their entry](scenes-of-0.6.md#the-last-runs) has every run, and the later repeats.

These had failed. The machine had about ten times as many runnable threads as cores, and this tester did not rule that in or out as the cause.

| Scene | What failed |
|---|---|
| `copies`, `habits`, `no-snapshots`, `old-backup`, `overload`, `stalls`, `successor`, `versions`, `wide-months` | P35: seats did not agree within 60 s. |
| `churn` | P35 too. A laptop did not retire (P15), and 300 requests took longer than P26 allows. |
| `huge`, `ages` | P35 too. Their generations did not pass in time, so they were not played to the end. |
| `ages` | P2 and P24, once: a PUT with `If-None-Match` got 200 on a key that had just been written. The record has a conditional DELETE of that content under way, whose second attempt got 412 after 46 s. If its first attempt took effect, nothing was lost, but the 412 was for its own write. That wait was up to 46 of this scene's generations, and a repeat is recognised for 30 (`unmarked-retry`). This is a reading of the record, and was not reproduced. |

Another model tester, of the last fixes, reported these on the same commit: `second-slow-spell-pruned-at-once` (P128), `resume-overwrites-moved-in-folder` (P127), `retire-leaves-live-rotten-block` (P15), `rescue-read-offers-empty-bucket` (P24, P116) and `repeated-complete-lacks-version-id` (P14). The first two lose data. The table counts them.
After this check, all but the second were fixed. That one is now part of `edit-during-a-restore`.

## Each promise

"Broken" means that an open bug breaks the promise, whether or not a run met it. The tester matched bugs to promises by their descriptions, and counted a bug even where the promise names it as a limit.
"Loads" are `three`, `four`, `long`, `eight`, `away` and `night`. A test that is named beside "not checked" was not run here, and is no outside check.

| Promise | Verdict | Runs, and the part that was tried |
|---|---|---|
| P1 | **broken**: `silent-timeout` | Held beside that. Loads: each sampled block was on two homes' disks at its acknowledgement. Not fsync, as the disks were in memory. Scenes `power-cuts`, `dark-homes` held. |
| P2 | **broken**: `one-seat-forgets`, `most-seats`, `proposer-leaves-out`, `one-home-stops-all` | Held beside that. Loads: a read-back without one home, and copies whose sources were deleted. Scenes `dark-homes`, `spread` held. See `ages`, above. |
| P3 | **broken**: `host-fakes-copy`, `late-third-copies` | Held beside that. Loads: `status --all` confirmed three homes at rest. Not the 15 and 35 s. |
| P4 | **broken**: `earlier-blocks`, `slow-repair-start` | Held beside that. `more` (an expelled keeper), `theseus` (a dead laptop), `eight` (`repair_wait` of 15 s). Scenes `lost-restart`, `dead-disk` held. |
| P5 | held | `outage`: 503 with one home of three. Loads, from the disks. Scene `asleep` held. |
| P6 | **broken**: `cut-off-client` | Held beside that. Loads, with clients on loopback that give up. |
| P7 | held | `details`, for 403 and 501. Not `SlowDown`. |
| P8 | held | `details`: a wrong MD5, CRC, SHA-256 or signature, and a short body. |
| P9 | held | Loads: races of writes with the making and deleting of buckets. |
| P10 | held | `fromold`, `member`. Scene `roster` held. |
| P11 | **broken**: `one-home-stops-all` | Held beside that. `fromold` and `midop` (from 0.4), `rollout` (from 0.5). Scene `upgrade` held. |
| P12 | **broken**: `copy-takes-double`, `late-collection` | Held beside that. `details` (a deleted bucket), `undo`, `fromold` (collection erased nothing live). Not the 30 days. |
| P13 | held | `details`: a read across an overwrite, for 3 s only. |
| P14 | **broken**: `repeated-complete-lacks-version-id` | Held beside that. Loads: parts and repeated Completes through other gateways, and races with Abort. `midop`. |
| P15 | **broken**: `earlier-blocks`, `retire-leaves-live-rotten-block` | Held beside that. `fromold`, `eight` (two laptops, under faults). Not `--no-retire`. Scene `retire` held. Scene `churn` failed it. |
| P16 | **broken**: `roster-races` | Held beside that. `more`: an expelled keeper. Not a handover. Scene `roster` held. |
| P17 | held | `commands`: a readmission returned the data. `forfeit`: it goes after its weeks, which were shortened. Not the six weeks. |
| P18 | **broken**: `unheard-device`, `wrong-word` | Held beside that. `outage` (two homes of three, on their keepers' word), `holes` (a lost majority). Scene `lacking` held. |
| P19 | **broken**: `cut-off-client`, `several-old-disks`, `unheard-device`, `old-rescue-serves`, `one-seat-forgets`, `most-seats` | Held beside that. Loads, `eight` with wrong clocks. |
| P20 | **broken**: `several-old-disks`, `one-seat-forgets`, `thief-spoils-listings` | Held beside that. Loads: pages of 1 to 1,000, with delimiters and a guest. |
| P21 | **broken**: `guest-write-unlisted` | Held beside that. Loads, `outage`. |
| P22 | **broken**: `several-old-disks`, `digest-collision` | Held beside that. Loads. |
| P23 | **broken**: `guest-forges-own-upload` | Held beside that. Loads, `downloads`. |
| P24 | **broken**: `rescue-read-offers-empty-bucket` | Held beside that. Loads, `outage`. See `ages`, above. |
| P25 | **broken**: `lid-closes-on-a-download`, `awake-copies-not-asked` | Held beside that. `more`: 503 in 0.48 s, with the holders known to sleep. Scene `asleep` held. |
| P26 | **broken**: `abandoned-uploads-hold-the-line` | Held beside that. `outage`: 503 in about 10 s with no quorum. Not a stall after that. Scene `churn` failed it. |
| P27 | **broken**: `rename-revives-deleted-files` | Held beside that. Loads, `long` with a laptop away for over 30 generations. Scene `months` held. |
| P28 | held | Loads. |
| P29 | **broken**: `clients-own-faults`, `hot-bucket-overload`, `abandoned-uploads-hold-the-line`, `crowded-gateway`, `overload-no-recovery` | Not checked. No run of the tester's overloaded a gateway. |
| P30 | **broken**: `clients-own-faults` | Held beside that. `details` (the limits), `odd` and `clients` (aws, rclone, s3cmd, duplicity), `member` (restic). No object of gigabytes, and no s3fs. Scene `limits` held. |
| P31 | **broken**: `silent-timeout`, `cut-off-client`, `unshare-stops-listing`, `lids-at-once` | Held beside that. Loads, `clients`. Scenes `storm`, `wide-storm` held. |
| P32 | **broken**: `several-old-disks`, `two-emptied-disks` | Held beside that. `four`, `long`, `away`: one old or emptied disk at a time. Scenes `old-disks`, `images` held. |
| P33 | **broken**: `one-home-stops-all`, `sick-disk-wait` | Held beside that. `eight`: full disks lost nothing. No sick disk. Scenes `full-disk`, `hung-disk`, `dead-disk`, `hung-storm` held. |
| P34 | held | `four`, `away`: rot was never served. Not the scrub. Scene `rotten-disk` held. |
| P35 | **broken**: `one-home-stops-all`, `unshare-stops-listing`, `two-emptied-disks`, `unfounded-partitions` | Held beside that. `night`, `away`, `outage`: service returned unaided. Not the seats' 60 s. Scenes `night`, `parked` held. Several scenes failed it. |
| P36 | **broken**: `night-room`, `quick-bedtime`, `full-night` | No run had enough laptops that never sleep. Scene `night-owls` held. |
| P37 | **broken**: `full-night` | Held beside that. `more`: three laptops slept for 25 to 60 s, and nothing was copied. Scene `asleep` held. |
| P38 | **broken**: `loosened-checks` | Not checked. It needs slow disks and lines. `TestRepair`. |
| P39 | **broken**: `growth-refuses-a-write` | No run of the tester's grew so far. Scene `growth` held. |
| P40 | **broken**: `lids-at-once`, `hot-bucket-overload`, `spread-films` | Not checked. It needs a machine to itself. |
| P41 | **broken**: `repair-room`, `copy-takes-double` | No run of the tester's filled the disks' offers. Scene `full` held. |
| P42 | held | `more`: 507, a lock file, and relief in 5 s. Scene `quota` held. |
| P43 | **broken**: `full-night` | Held beside that. Loads, with spare copies on. No parity was lost, and no disk lent. Scenes `parity`, `lending` held. |
| P44 | held | `details`: a search of the laptops' disks for contents, names, metadata, tags and an ETag. |
| P45 | held | `details`: a search of the logs for names and a token, and of the nodes for the phrase. |
| P46 | **broken**: `revoked-with-a-seat`, `shared-with-all`, `guest-forges-own-upload` | Held beside that. `details`, `sharing`, `leads`. Scene `grants` held. |
| P47 | **broken**: `revoked-with-a-seat`, `shared-with-all`, `revocation-lag` | Held beside that. `commands`: both got 403 after 10 s. Scene `roster` held. |
| P48 | not checked | It needs an altered program. The lab's `attack`. |
| P49 | **broken**: `mesh-unproved-address` | Not checked. It needs altered programs. The lab's `attack`. |
| P50 | **broken**: `narrow-link` | Held beside that. `demo`: a founding with no authority. No NAT. |
| P51 | **broken**: `one-seat-forgets`, `most-seats`, `proposer-leaves-out` | Not checked. It needs altered programs. `TestLiars`. |
| P52 | **broken**: `six-seniors` | Held beside that. `commands`: two votes expelled nobody, and three did. |
| P53 | held | `details`, `commands`, `leads`. |
| P54 | **broken**: `host-fakes-copy`, `status-catching-up-for-minutes` | Held beside that. `commands` (bad settings, `doctor`), `outage`, `theseus`. `night2` met the long "catching up". |
| P55 | held | `commands`: built without cgo, as a release is, it is one static program. |
| P56 | **broken**: `host-fakes-copy` | Held beside that. `more`, `theseus`: three homes, and repair of a few megabytes. |
| P57 | not checked | It needs a machine to itself. |
| P58 | held | `sharing`, `details`: former guests. Not two changes of grants at once. |
| P59 | **broken**: `spoilt-name`, `roster-races` | Held beside that. `commands`: a revocation outlasts a restart. Nothing else. |
| P60 | **broken**: `one-seat-stalls` | Held beside that. `outage`: 503, and `rescue` named the laptop. |
| P61 | **broken**: `one-home-stops-all`, `overload-no-recovery` | Held beside that. `outage`: service within 2 s of a pause or a restart of all, and a GET rode out 3 s. |
| P62 | **broken**: `loosened-checks` | Not checked. It needs real lines, batteries and a service manager. |
| P63 | not checked | The proofs cannot be seen from outside. |
| P64 | **broken**: `lid-closes-on-a-download` | Held beside that. `details` (the sandbox header, CORS, checksums), `member` (a stalled client was dropped at 120 s). |
| P65 | not checked | Calls between nodes cannot be seen from outside. |
| P66 | **broken**: `undo-wrong-clocks`, `forged-history`, `backdated-writes` | Held beside that. `details`, `undo`, `fromold`, `probe`. No undo was interrupted. Scenes `undo`, `undo-versions` held. |
| P67 | **broken**: `unmarked-retry`, `several-old-disks`, `one-seat-forgets`, `proposer-leaves-out` | Held beside that. Loads, `clients`. |
| P68 | not checked | No run of the tester's changed habits. |
| P69 | **broken**: `hidden-lock`, `delete-as-lock-ends` | Held beside that. Loads. |
| P70 | **broken**: `hidden-lock`, `long-lock` | Held beside that. `locks`. Scene `calm-versions` held. |
| P71 | held | `rollout`: the device that did not consent stayed at 0.5. Scene `voted` held. |
| P72 | **broken**: `lid-during-a-turn`, `two-releases-behind`, `windows-service-programs`, `upgrade-closes-port` | Held beside that. `rollout`, with four laptops. Scene `voted` held. |
| P73 | held | `outage`. Scene `last-laptop` held. |
| P74 | held | `details` and the loads: most operations, and 501 for an unknown parameter or header. |
| P75 | **broken**: `sigv2-refuses-some-reads` | Held beside that. `details`: path style, another region, `BUCKET.localhost`, `[::1]`, and GET with SigV2. |
| P76 | held | `details`. |
| P77 | held | `details`. Not that fixed settings leave sharing alone. |
| P78 | held | `details`, but for the 1,024 connections. |
| P79 | held | `details`: CRC32, SHA-1, SHA-256 and none. Not `COMPOSITE`. |
| P80 | held | `copybytes-spares`, `copybytes-nospares`: a copy of 64 MiB cost the gateway under 0.3 MB. Between buckets, the laptops then make spare copies. |
| P81 | held | Loads, `details`. |
| P82 | **broken**: `unmarked-retry` | Held beside that. Loads, for marked repeats. See `ages`, above. |
| P83 | **broken**: `old-seats-fail-plain-puts` | Held beside that. `details`: 200 racing PUTs through two gateways. |
| P84 | **broken**: `sync-slow-clock` | Held beside that. `details`: the date of a slow upload, and an object's own date. |
| P85 | held | `outage`: messages, and a HEAD's headers. Not a late failure. |
| P86 | **broken**: `fsspec-never-ends` | Held beside that. `extra2`: on a line of 0.2 Mbit/s, a PUT that called itself boto3 heard something every 22 s. |
| P87 | not checked | No run of the tester's overloaded a gateway. |
| P88 | held | `details`, `odd`. Not the 64 KiB, or a guest's CORS rules. |
| P89 | **broken**: `clients-own-faults` | Held beside that. `details`: a copy onto itself got 400. |
| P90 | **broken**: `port-taken` | Held beside that. `commands`: its own certificate, and a renewed pair. Not set-up's choice. |
| P91 | held | `commands`: one name, directly with TLS. No proxy. |
| P92 | held | `commands`, `odd`, `member`. Not other accounts. |
| P93 | **broken**: `clients-own-faults` | Held beside that. `clients`, `odd`: rclone sync, aws, s3cmd, duplicity and OpenTofu. No mounts. |
| P94 | held | Loads, `details`, `undo`. Not a full index. |
| P95 | **broken**: `hidden-lock` | Held beside that. `details`, `locks`. |
| P96 | held | `details`. |
| P97 | **broken**: `long-lock`, `delete-as-lock-ends` | Held beside that. `locks` (never early), `details` (`history forget`). |
| P98 | held | `details`, `days`. |
| P99 | held | `details`, `days`: at once, and after a start. Not hourly. |
| P100 | held | `days`, with all clocks moved together. Scene `rules` held. |
| P101 | held | `details`: a removed key. |
| P102 | held | `details`. Not that days count afresh. |
| P103 | held | `details`: `history forget` needs the phrase. Not junk or a thief. |
| P104 | **broken**: `undo-wrong-clocks`, `backdated-writes` | Held beside that. `details`, `undo`. |
| P105 | held | `details`, `undo`, `probe`, `extra2` (with no room). |
| P106 | held | `details` (`--dry-run`), `undo`. Not a change after the plan. |
| P107 | held | `undo`. |
| P108 | held | `details`. |
| P109 | held | `extra2`: 507, while a delete, an undo and a lock file worked. |
| P110 | **broken**: `forget-after-restore-erases-nothing` | Held beside that. `probe` (`--keep`), `extra2` (room in 5 s), `undo`, `fromold`. Not the four days. |
| P111 | held | `outage`. |
| P112 | **broken**: `wrong-word` | Held beside that. `outage` (the word), `extra2` (refused for a copied index). Not `never_restored`. |
| P113 | **broken**: `revoked-with-a-seat` | Held beside that. `outage`, `probe`, `undo`. |
| P114 | held | `holes`: a successor by three votes. |
| P115 | **broken**: `rescued-null-gets-an-id` | Held beside that. `holes`, `fromold`, `undo`: all but one `null` id. |
| P116 | **broken**: `rescue-read-offers-empty-bucket` | Held beside that. `holes`, with `--anyway`: it named what it left out. Not its waits. |
| P117 | **broken**: `rescued-null-gets-an-id` | Held beside that. `holes`: `lacking --copy` brought all contents back. Not `let-go`. |
| P118 | not checked | No run of the tester's looked for it. |
| P119 | **broken**: `old-rescue-serves` | Not checked. No run made a rescue with 0.4. `TestUpgradeAllAtOnceAfterARescue`. |
| P120 | **broken**: `page-small-faults` | Held beside that. `page` (the link, files), `commands` (`stop`). Not the other screens. |
| P121 | **broken**: `port-taken` | Held beside that. `page`: a name with markup, and another host name. |
| P122 | **broken**: `add-folder-leaves-files-out`, `rename-revives-deleted-files` | Held beside that. `leads` (400 files through five outages), `odd` (a zip, a rename), `downloads`. |
| P123 | held | `page`: a photo and its thumbnail only. |
| P124 | held | `member`, by the phone's calls. Not revoking. |
| P125 | held | `member`, `soak2`. Not the times of retries. |
| P126 | **broken**: `backup-misses-swaps`, `edited-stick-never-complete` | Held beside that. `member`. Not an unreadable file. |
| P127 | **broken**: `edit-during-a-restore`, `resume-overwrites-moved-in-folder` | Held beside that. `member`, `restores2`, `soak2`. |
| P128 | **broken**: `edited-stick-never-complete`, `second-slow-spell-pruned-at-once` | Held beside that. `soak2`: a model of what is kept lacked nothing. Nothing was old enough to be removed. |
| P129 | held | `details`, `sharing`: the name. Not the offer, the quota or 1,000 guests. |
| P130 | not checked | It needs an altered program. `TestAGuestCanForgeNeitherAnObjectNorItsClone`. |
| P131 | held | `commands`, `fromold`, `sharing`. |
| P132 | held | `demo`: a founding by the commands. Not `connect`. |
| P133 | **broken**: `half-keepers-leave` | Held beside that. `demo` (a newcomer stores), `commands` (a quota takes most homes). Not finality. |
| P134 | held | `member`: 409 for another plan's digest. Not a paste. |
| P135 | **broken**: `spoilt-lending-and-parity` | Held beside that. `commands`: off until asked for, and the commands. Nothing was lent. Scene `lending` held. |
| P136 | not checked | It needs a battery and a busy line. |
| P137 | not checked | It needs a week of habits. |
| P138 | **broken**: `spoilt-lending-and-parity`, `spread-films` | No run of the tester's looked at parity. Scene `parity` held. |
| P139 | held | `details`, `more`, `commands`: a large change, a quota and a vote, of 11 kinds. |
| P140 | not checked | Its times are too long for a run. |
| P141 | held | `commands`: no shell, its input and variables, and no restart. |
| P142 | held | `commands`: the token and its scope. Not the times. |
| P143 | held | `outage`, `theseus`. |
| P144 | held | `details`, `fromold`: it ran, and named the buckets. Its figures were not compared. |
| P145 | held | `commands`: `--json` and a wrong clock. Not the lasting address. |
| P146 | **broken**: `withdrawn-vote-below-level-3` | Held beside that. `rollout`: votes. Not the hash of a build. |
| P147 | **broken**: `bad-after-trial`, `hung-release` | Held beside that. `rollout`: trials that were killed or frozen. |
| P148 | not checked | No run counted the tries. `TestBadReleasesHarmNobody`. |
| P149 | **broken**: `old-gateway-holds-fail`, `versioning-stops-bucket-on-old-seats`, `old-seats-fail-plain-puts` | Held beside that. `rollout`. |
| P150 | **broken**: `two-releases-behind`, `level-rises-after-take-back` | Held beside that. `rollout`: the level rose, and a member's device of 0.5 went on. |
| P151 | **broken**: `restore-that-deletes`, `restored-config` | Held beside that. `commands`: a later S3 key outlasted a restore over the node. |
| P152 | **broken**: `spares-pass-their-limit` | Held beside that. `commands` (another program's file), `demo` (root goes on as the user). Not each default. |
| P153 | held | `outage`. |
| P154 | **broken**: `last-byte` | Not checked. No run filled a real disk with uploads. `TestAFillingDiskStopsItsUsersInOrder`. |
| P155 | not checked | No run of the tester's changed addresses. |
| P156 | **broken**: `idle-open-laptop-sends-more` | Not checked. No run of the tester's measured idle traffic, or used systemd. |
| P157 | held | `demo`. |

## A second reading of changed tests

These are the changes since 5d910131.

| Test | Change | Verdict |
|---|---|---|
| `TestCacheAndPower` in lab/disk | A cached file may now read half of its bytes from the disk, where it could read none. | It still does its job. Four wrong `Forget`s each failed it 3 times of 3: one that drops everything, one that ignores the kept folder, one that ignores the age, and one that drops nothing. The true one passed. It would now miss one that drops half of a file or less, but `Forget` drops only whole files. |
| `TestAPlainWriteThatOthersOvertookSucceeds` in internal/index | On seats of 0.5, the owner's write must now succeed. | Stricter. The refusal is still demanded for a guest's. |
| `TestAPlainWriteThatOneSeatHasIsNotAcknowledgedUntilMostKeepIt` | It demands the exact history, and not only that the write is in it. | Stricter |
| Others in internal/index | Steps moved into helpers, and cases were added. | As strict. The helper expects a refusal only on seats of 0.5, which none of its old cases uses. |
| `TestTwoClocksThatWereWrongMisleadNoUndo` in internal/object/undo | A warning no longer excuses the wrong contents. | Stricter. It is still an expected failure. |
| `TestRenamingHundredsOfEqualFilesRaisesNoAlarm` | It has 300 files for 450, adds empty ones, and is no longer an expected failure. | As strict. It fails with the fix taken out, and also passes with 450. |
| internal/status | One expected sentence follows the new wording. | As strict |
