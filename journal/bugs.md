# Bugs

One entry for each bug: who found it, how it showed, its cause, its fix and its test. A *current* entry's fix stands.
An *open* one is among the [known issues](../docs/known-issues.md) or the [limits](../docs/limits.md). [This page is generated](README.md#adding-an-entry).

## admit

| Entry | Release | Status |
|---|---|---|
| [Signed uploads were reset in a burst](bug-honest-burst-is-reset.md) | 0.6 | current |
| [Stalled forms with no key shut other machines' uploads out](bug-keyless-forms-shut-uploads-out.md) | 0.6 | current |
| [In an outage, queued uploads were refused one by one, over minutes](bug-outage-queue.md) | 0.4 | current |
| [Two large PUTs shut every other upload of over 1 MiB out of the gateway](bug-two-big-puts.md) | 0.4 | current |

## api

| Entry | Release | Status |
|---|---|---|
| [`home close` took an unfinished retirement](bug-close-before-retired.md) | 0.4 | current |
| [Set-up replaced another program's `config.json`](bug-config-overwritten.md) | 0.4 | current |
| [A laptop that was added during a hand-over was removed without a word](bug-handover-drops-laptop.md) | 0.4 | current |
| [`host --retire` retired the last laptop of a third home](bug-host-retire-unchecked.md) | 0.4 | current |
| [When three of six keepers left, nobody could settle again](bug-keepers-leave.md) | 0.4 | current |
| [A removed S3 key went on working if another `key` command ran beside it](bug-key-race.md) | 0.4 | current |
| [Invitations and waiting newcomers never got the lasting address](bug-newcomer-never-learns-lasting-name.md) | 0.6 | current |
| [A program of 0.5 joined a cooperative that 0.6 had founded, and could never use it](bug-old-program-new-cooperative.md) | 0.6 | current |
| [`device add` told a member who only had to wait to revoke devices](bug-rationed-told-to-revoke.md) | 0.4 | current |
| [With no terminal, `device revoke` gave a thief's guest the new keys unasked](bug-revoke-unasked.md) | 0.4 | current |
| [A revocation made while the node started was erased](bug-revoke-while-starting.md) | 0.4 | current |
| [An interrupted set-up could not be run again](bug-setup-rerun.md) | 0.4 | current |
| [Crossing revocations left later writes readable](bug-stale-revocation.md) | 0.4 | current |
| [Two laptops retired at once, and new objects got two copies](bug-two-retire-at-once.md) | 0.4 | current |

## autostart

| Entry | Release | Status |
|---|---|---|
| [Another user of the device can take the S3 port while the node is stopped](bug-port-taken.md) | 0.4 | open |
| [`keyroute stop` said that the node had stopped, and its service started it again](bug-service-restarts-stopped-node.md) | 0.6 | current |

## backup

| Entry | Release | Status |
|---|---|---|
| [The advised undo removed all later backups](bug-advised-undo-removes-later-backups.md) | 0.6 | current |
| [A backup can be called complete after a disk or a file was swapped](bug-backup-misses-swaps.md) | 0.6 | current |
| [Each backup stored all the earlier ones again](bug-backup-swallows-itself.md) | 0.6 | current |
| [What backups and the service assumed wrongly of other systems](bug-backups-on-other-systems.md) | 0.7 | current |
| [A backup without a bind-mounted disk was called complete](bug-bound-disk-gone-called-complete.md) | 0.6 | current |
| [A chosen folder in a cache was never stored](bug-chosen-folder-in-cache-is-dropped.md) | 0.6 | current |
| ["Restored" brought only a link to the live folder](bug-chosen-link-restores-nothing.md) | 0.6 | current |
| [A clock that was reset twice had the last backup but one erased](bug-clock-reset-twice-erases-backup.md) | 0.6 | current |
| [A new backup was called complete, and could not be restored](bug-complete-backup-unrestorable.md) | 0.6 | current |
| [A deleted backup was given as the last complete one](bug-deleted-backup-called-complete.md) | 0.6 | current |
| [A folder that was made again without its disk passed for the chosen one](bug-disk-above-chosen-folder.md) | 0.6 | current |
| [A backup with nothing of a chosen disk was called complete](bug-disk-ejected-during-backup.md) | 0.6 | current |
| [A stick whose files were edited was taken for another disk](bug-edited-stick-never-complete.md) | 0.6 | current |
| [A backup was called complete after the check had failed](bug-failed-check-still-complete.md) | 0.6 | current |
| [After a clock was far ahead, older backups were not thinned out](bug-fast-clock-keeps-old-backups.md) | 0.6 | current |
| [A backup that was dated ahead silenced the warning of late backups](bug-fast-clock-silences-overdue.md) | 0.6 | current |
| [A first backup that never ended raised no notice](bug-first-backup-never-overdue.md) | 0.6 | current |
| ["Include again" stopped backing up a folder](bug-include-again-drops-folder.md) | 0.6 | current |
| [With no complete backup, `latest` meant one of a fast clock](bug-incomplete-backups-ignore-wrong-clock.md) | 0.6 | current |
| [One device's interrupted first backup broke every listing](bug-interrupted-start-hides-backups.md) | 0.6 | current |
| [A link to a file elsewhere passed for a backed-up file](bug-linked-file-called-backed-up.md) | 0.6 | current |
| [Backups whose blocks were lost stayed listed as complete](bug-lost-backup-still-listed-complete.md) | 0.6 | current |
| [A backup whose blocks were lost counted as complete](bug-lost-blocks-unnoticed-in-backups.md) | 0.6 | current |
| [Complete backups kept a file's old contents while its dates stood still](bug-mapped-file-stays-stale.md) | 0.6 | current |
| [A file that was moved and changed during a backup was not in it](bug-moved-and-changed-file-in-no-backup.md) | 0.6 | current |
| [A backup lacked a moved file whose name was used again](bug-moved-file-name-reused.md) | 0.6 | current |
| [A file that was moved over another during a backup was missed](bug-moved-over-file-in-no-backup.md) | 0.6 | current |
| [A restore that was moved to another disk took its own files for edited ones](bug-moved-restore-refuses.md) | 0.6 | current |
| [After a change of time zone, `restore latest` gave an older backup](bug-new-time-zone-misdates-backups.md) | 0.6 | current |
| [A full disk at home had sound backups called damaged](bug-own-disk-blamed-on-bucket.md) | 0.7 | current |
| [After an outage, the page took its own upload for another file](bug-page-calls-own-upload-a-clash.md) | 0.6 | current |
| [A prune erased the backup that an unfinished restore needed](bug-prune-during-a-restore.md) | 0.6 | current |
| [Pruning could drop a true backup for a false one](bug-pruning-trusts-tags-and-dates.md) | 0.6 | current |
| [A restored folder had empty files after a power cut](bug-restored-folder-empty-after-power-cut.md) | 0.6 | current |
| [A restore that was run again replaced the member's edits](bug-resumed-restore-overwrites-edit.md) | 0.6 | current |
| [A restore that was run again left a file of zeros](bug-resumed-restore-zeroes-file.md) | 0.6 | current |
| [A salvaged backup restored a file with a piece cut out](bug-salvaged-file-restored-spliced.md) | 0.6 | current |
| [A restore that was run again restored another backup](bug-same-restore-command-takes-newer-backup.md) | 0.6 | current |
| [Skipping a link left out the folder that it led to](bug-skipped-link-drops-its-target.md) | 0.6 | current |
| [Sleeping laptops made sound backups seem damaged](bug-sleepers-make-backups-may-be-damaged.md) | 0.6 | current |
| [Backups of a clock that was behind were erased as soon as it was right](bug-slow-clock-backups-pruned-at-once.md) | 0.6 | current |
| [A wrong clock ended the 30 days in which an undo mends a backup](bug-slow-clock-ends-the-30-days.md) | 0.6 | current |
| [On a slow line, the backup abandoned its uploads and began them again](bug-slow-line-backup-resends.md) | 0.6 | current |
| [A backup whose own file was overwritten vanished, and nobody was told](bug-spoilt-snapshot-vanishes-untold.md) | 0.6 | current |
| [An examination trusted every file that the inventory lacked](bug-unknown-pack-is-trusted.md) | 0.6 | current |
| [After a crash, the node's `restic unlock` could end another program](bug-unlock-kills-another-program.md) | 0.7 | current |
| [With restic 0.16, an interrupted restore could fail at every rerun](bug-old-restic-restore-never-ends.md) | 0.6 | replaced by [restores in batches](restore-in-batches.md) |
| [An interrupted restore with a read-only folder could never go on](bug-restore-never-resumes.md) | 0.6 | replaced by [restores in batches](restore-in-batches.md) |
| [A resumed restore replaced an edit under a name that is not UTF-8](bug-resume-overwrites-edit-under-old-name.md) | 0.6 | replaced by [restores in batches](restore-in-batches.md) |

## block

| Entry | Release | Status |
|---|---|---|
| [A copy that only one holder could clone was stored six times](bug-copy-takes-double.md) | 0.6 | open |
| [A write that changes volume leaves a block behind](bug-moved-block-stays.md) | 0.6 | open |
| [One sick disk holds requests up](bug-sick-disk-wait.md) | 0.4 | open |
| [A read got "every laptop is asleep" while all three copies were awake](bug-awake-copies-not-asked.md) | 0.4 | current |
| [Ten backups at once lost files, and were told that the homes were out of reach](bug-busy-hosts.md) | 0.4 | current |
| [Copies between buckets were taken with a full quota](bug-copies-pass-a-full-quota.md) | 0.6 | current |
| [With `catalogue.v1` deleted, deleting objects did not relieve the quota](bug-deleted-catalogue-keeps-quota-full.md) | 0.6 | current |
| [`retire` refused over a disk that never existed](bug-first-disk-missed.md) | 0.4 | current |
| [A device's first start erased the member's own folder `waiting`](bug-first-start-erases-folder.md) | 0.6 | current |
| [A host that started on a full disk stayed broken](bug-full-at-start.md) | 0.4 | current |
| [A full disk with no catalogue rewrote its blocks, and never collected them](bug-full-disk-never-collects.md) | 0.4 | current |
| [One member's deleted objects could bring one host near its limit](bug-garbage-fills-one.md) | 0.4 | current |
| [Files stored under a larger quota were never repaired once that vote had lapsed](bug-lapsed-quota-blocks-repair.md) | 0.6 | current |
| [A laptop that lost a folder of blocks refused their repair](bug-lost-folder.md) | 0.4 | current |
| [At night, writes were refused although two homes were awake](bug-night-no-volume.md) | 0.4 | current |
| [At night a member could use only a fifth of their quota](bug-night-quota.md) | 0.4 | current |
| [A restore from busy, narrow lines could be told that its holders slept](bug-overtaken-pull.md) | 0.4 | current |
| [The test of a skipping player sometimes counted too many bytes](bug-player-test.md) | 0.4 | current |
| [A test counted the tail of a download as a preview's bytes](bug-preview-test.md) | 0.4 | current |
| [A quota was "used up" at 77%](bug-quota-early.md) | 0.4 | current |
| [A quota was "used up" with an empty bucket](bug-quota-not-freed.md) | 0.4 | current |
| [Collection deleted a renewed block whose header was damaged](bug-renewed-block-collected.md) | 0.6 | current |
| [`retire` said "safe to unplug" of blocks that it could not see](bug-retire-unplugged.md) | 0.4 | current |
| [After a member replaced a backup, repair of a lost home stopped short](bug-rewrite-stops-repair.md) | 0.4 | current |
| [A second fsync was trusted after the first had failed](bug-second-fsync.md) | 0.4 | current |
| [One member could have lenders passed over, and one laptop can spoil parity](bug-spoilt-lending-and-parity.md) | 0.7 | current |
| [Two tests of the block store failed under Wine](bug-store-under-wine.md) | 0.4 | current |
| [Strangers swelled a host to gigabytes, and any reply could do the like](bug-stranger-memory.md) | 0.4 | current |
| [A small PUT took 2.4 s if two of its holders had just gone to sleep](bug-two-sleeping-holders.md) | 0.6 | current |
| [One unreadable catalogue hid 64 volumes from repair](bug-unreadable-catalogue.md) | 0.4 | current |
| [A block journal that could not be read stopped every put and delete](bug-unreadable-journal-stops-store.md) | 0.6 | current |
| [`retire` said "safe to unplug" if the disk was absent at the first start after an upgrade](bug-upgraded-unplugged.md) | 0.4 | current |

## bucket

| Entry | Release | Status |
|---|---|---|
| [An unmarked retry of a conditional write is not always recognised](bug-unmarked-retry.md) | 0.6 | open |
| [A copy of over 5 GiB to another bucket could never be read](bug-big-copy.md) | 0.4 | current |
| [A guest's upload record crashed the owner's node](bug-guest-crash.md) | 0.4 | current |
| [After a large folder was deleted with versioning, every LIST got 503](bug-list-behind-markers-never-ends.md) | 0.6 | current |
| [A thief spoilt an unused bucket name for good](bug-spoilt-name.md) | 0.6 | current |
| [After tagging, an object got 412 for its own date](bug-tags-outdate-an-object.md) | 0.6 | current |
| [On seats of 0.5, a refused change of versioning stopped the bucket if its client hung up](bug-versioning-hang-up-stops-bucket.md) | 0.6 | replaced by [level 3 as the oldest that runs](refusing-old-programs.md) |
| [On seats of 0.5, the 65th change of versioning in a day stopped the bucket](bug-versioning-stops-bucket-on-old-seats.md) | 0.6 | replaced by [level 3 as the oldest that runs](refusing-old-programs.md) |
| [A refused start of versioning lost the versions that a gateway of 0.5 had made](bug-withdrawn-versioning-loses-version.md) | 0.6 | replaced by [level 3 as the oldest that runs](refusing-old-programs.md) |

## config

| Entry | Release | Status |
|---|---|---|
| [A key that was removed by hand could go on working](bug-edit-of-keys-undone.md) | 0.6 | current |
| [After one failed read of `s3-keys.json`, every request got 403](bug-keys-stay-refused.md) | 0.4 | current |
| [A restore that replaced `lock` let a second node in](bug-replaced-lock-admits-second-node.md) | 0.6 | current |
| [A backup's node silently took the place of a stopped one](bug-restore-that-deletes.md) | 0.6 | current |
| [A restored home folder brought old decisions back](bug-restored-config.md) | 0.6 | current |
| [Three mistakes in `config.json` got unclear messages](bug-unnamed-setting.md) | 0.4 | current |
| [`host --uplink 0.1` was accepted, and the node never started again](bug-uplink-setting.md) | 0.4 | current |

## console

| Entry | Release | Status |
|---|---|---|
| [The recipe's `aws s3 sync` to a folder kept old bytes](bug-aws-sync-down-keeps-old-bytes.md) | 0.6 | current |
| [The advised `rclone sync --checksum` kept old bytes](bug-checksum-mirror-stale.md) | 0.6 | current |
| [Set-up replaced another program's `config.json`](bug-config-overwritten.md) | 0.4 | current |
| [`doctor` never ended if the node was frozen](bug-doctor-hangs.md) | 0.4 | current |
| [A device's first start erased the member's own folder `waiting`](bug-first-start-erases-folder.md) | 0.6 | current |
| [A laptop that was added during a hand-over was removed without a word](bug-handover-drops-laptop.md) | 0.4 | current |
| [When three of six keepers left, nobody could settle again](bug-keepers-leave.md) | 0.4 | current |
| [A removed S3 key went on working if another `key` command ran beside it](bug-key-race.md) | 0.4 | current |
| [With the recipe for `rclone mount`, an append could destroy the file](bug-mount-append-zeroes-file.md) | 0.6 | current |
| [Beside a node that was not yet restarted after an upgrade, commands gave obscure errors](bug-node-not-restarted.md) | 0.4 | current |
| [Two commands overlooked a hand-over that was not settled](bug-open-hand-over.md) | 0.4 | current |
| [A whole code that was pasted at a terminal was refused as damaged](bug-pasted-at-prompt.md) | 0.4 | current |
| [`device add` told a member who only had to wait to revoke devices](bug-rationed-told-to-revoke.md) | 0.4 | current |
| [rclone joined two versions of a large file](bug-rclone-download-mixes-versions.md) | 0.6 | current |
| [The recipes for mirrors left files out](bug-recipes-leave-files-out.md) | 0.6 | current |
| [A revocation made while the node started was erased](bug-revoke-while-starting.md) | 0.4 | current |
| [The recipe's `s3cmd sync` stored one file under another's name](bug-s3cmd-sync-stores-wrong-file.md) | 0.6 | current |
| [With the recipe for s3fs, an append during an outage replaced the file](bug-s3fs-append-during-restart.md) | 0.6 | current |
| [A prompt dropped the codes that followed an empty line](bug-second-request-dropped.md) | 0.4 | current |
| [`settings --key ""` printed the key to every bucket](bug-settings-empty-key.md) | 0.6 | current |
| [`keyroute settings` printed an application's key](bug-settings-takes-an-apps-key.md) | 0.6 | current |
| [An interrupted set-up could not be run again](bug-setup-rerun.md) | 0.4 | current |
| [A paste that pauses at an empty line loses its later codes](bug-split-paste.md) | 0.4 | current |
| [A device that was stolen just after `recover` held every era](bug-stolen-before-contact.md) | 0.4 | current |
| [A node whose disk hung never finished stopping](bug-stop-hangs.md) | 0.4 | current |
| [`keyroute stop` on a full disk did not keep a service's node stopped](bug-stop-on-full-disk.md) | 0.6 | current |
| [Two laptops retired at once, and new objects got two copies](bug-two-retire-at-once.md) | 0.4 | current |
| [A mistyped phrase left a device stuck](bug-wrong-phrase-dead-end.md) | 0.6 | current |

## control

| Entry | Release | Status |
|---|---|---|
| [Commands waited for ever on a frozen node](bug-commands-hang.md) | 0.6 | current |
| [Anybody on the home network could fill the node's memory through a phone's port](bug-phone-port-eats-memory.md) | 0.6 | current |
| [Small faults of the page and of `retire`](bug-rough-edges.md) | 0.6 | current |
| [`keyroute stop` on a full disk did not keep a service's node stopped](bug-stop-on-full-disk.md) | 0.6 | current |

## demo

| Entry | Release | Status |
|---|---|---|
| [Two demos could choose one port](bug-demos-share-a-port.md) | 0.6 | current |

## e2e

| Entry | Release | Status |
|---|---|---|
| [A test's wait could match a vote that had been withdrawn](bug-expulsion-test.md) | 0.4 | current |
| [The test of an expelled member's space timed the roster](bug-flaky-expelled-space.md) | 0.6 | current |
| [The test of a full laptop's seats could pick a laptop that was not full](bug-offer-test.md) | 0.4 | current |
| [The test of an expelled member's space raced its own set-up](bug-space-test.md) | 0.4 | current |

## era

| Entry | Release | Status |
|---|---|---|
| [Crossing revocations left later writes readable](bug-stale-revocation.md) | 0.4 | current |

## files

| Entry | Release | Status |
|---|---|---|
| ["Add a folder" left out links, and files whose names are not in UTF-8](bug-add-folder-leaves-files-out.md) | 0.6 | current |
| [The page stored a mix of two versions of a file](bug-file-saved-during-upload-is-mixed.md) | 0.6 | current |
| [The page could store no new file of over 1 GiB](bug-large-file-never-stored.md) | 0.6 | current |
| [After an outage, the page took its own upload for another file](bug-page-calls-own-upload-a-clash.md) | 0.6 | current |
| [A renaming deleted files whose copies had gone](bug-rename-loses-files-after-lid.md) | 0.6 | current |
| [A renaming brought back files that were deleted under their new name](bug-rename-revives-deleted-files.md) | 0.6 | current |
| [A renaming merged folders unasked, or stopped halfway](bug-rename-splits-folder.md) | 0.6 | current |
| [The page's Replace overwrote a version that the member had not been asked about](bug-replace-hits-later-write.md) | 0.6 | current |
| [A large selection could not be deleted](bug-select-all-cannot-delete.md) | 0.6 | current |
| [A folder's zip broke off if one of its files was deleted](bug-zip-breaks-on-a-delete.md) | 0.6 | current |
| [A folder's zip broke off after 10 s of silence](bug-zip-does-not-wait.md) | 0.6 | current |
| [A folder's zip gave two files one name](bug-zip-merges-two-files.md) | 0.6 | current |
| [The zip of many empty files broke off after 45 s](bug-zip-of-empty-files-breaks-off.md) | 0.6 | current |
| [A zip ended as if whole, without files that were renamed meanwhile](bug-zip-whole-without-renamed-files.md) | 0.6 | current |

## gateway

| Entry | Release | Status |
|---|---|---|
| [A gateway's memory grows slowly](bug-gateway-heap-grows.md) | 0.6 | open |
| [A device refused S3 connections while it upgraded](bug-upgrade-closes-port.md) | 0.6 | open |
| [Another user could receive what clients sent to `localhost`, while the node ran](bug-other-localhost.md) | 0.4 | current |
| [A restore from busy, narrow lines could be told that its holders slept](bug-overtaken-pull.md) | 0.4 | current |
| [s3fs could not store 50 MB over a line of 1 Mbit/s](bug-s3fs-slow-line.md) | 0.4 | current |
| [Two nodes that started together could both serve one S3 port](bug-shared-port.md) | 0.4 | current |
| [With S3 on all addresses, `keyroute settings` printed an endpoint that no client accepted](bug-tls-settings.md) | 0.4 | current |
| [Transfers that filled a line got 503 after 45 s, on every try](bug-wide-backup.md) | 0.4 | current |

## host

| Entry | Release | Status |
|---|---|---|
| [Blocks on a second disk counted against the system disk](bug-separate-disk-refuses.md) | 0.6 | current |

## index

| Entry | Release | Status |
|---|---|---|
| [A write was refused while a cooperative with slow disks grew](bug-growth-refuses-a-write.md) | 0.6 | open |
| [Checks piled up behind an epoch that could not be stored](bug-hung-handlers.md) | 0.7 | open |
| [Lids that close together stop a bucket](bug-lids-at-once.md) | 0.4 | open |
| [Homes that hold most of a partition's seats can hide its writes](bug-most-seats.md) | 0.4 | open |
| [Old disks undid a write that only a reading guest had seen](bug-old-disks-ignore-a-reader.md) | 0.7 | open |
| [With three seats, one lost home and a restart stopped every bucket](bug-one-home-stops-all.md) | 0.4 | open |
| [After an overload, requests still failed a minute later](bug-overload-no-recovery.md) | 0.6 | open |
| [Lids can close faster than seats move](bug-quick-bedtime.md) | 0.6 | open |
| [Two disks restored from backups agreed on an old version](bug-several-old-disks.md) | 0.4 | open |
| [One sick disk holds requests up](bug-sick-disk-wait.md) | 0.4 | open |
| [Two emptied disks of four leave partitions stuck](bug-two-emptied-disks.md) | 0.6 | open |
| [A founder that is lost at once leaves partitions stuck](bug-unfounded-partitions.md) | 0.6 | open |
| [A partition never ended its epoch](bug-bound-seats.md) | 0.4 | current |
| [A test of parking failed about once in a hundred runs](bug-carrier-test.md) | 0.4 | current |
| [Plain PUTs of a very busy key got 503 while Completes raced with them](bug-completes-make-puts-fail.md) | 0.6 | current |
| [Two folders that were moved to new disks stopped every bucket](bug-copied-folders.md) | 0.4 | current |
| [A seat with a dead disk kept a partition frozen for good](bug-dead-disks-veto.md) | 0.4 | current |
| [A PUT and a DeleteBucket both succeeded, and the object was gone](bug-delete-bucket-loses-put.md) | 0.4 | current |
| [A laptop that was off for a month kept deleted blocks on the disks for good](bug-deleted-data-returns.md) | 0.4 | current |
| [Deletes of absent keys filled small disks](bug-deletes-fill-disks.md) | 0.6 | current |
| [A writer could make two sets of records share a digest](bug-digest-collision.md) | 0.7 | current |
| [A seat with an emptied disk followed a sleeper's old epoch, and its partition stopped](bug-emptied-seat-follows-sleeper.md) | 0.6 | current |
| [An emptied seat did not catch up while half of the homes slept](bug-emptied-stays-out.md) | 0.4 | current |
| [The seats of an empty partition waited two minutes for each other](bug-empty-seats-wait-in-turn.md) | 0.6 | current |
| [A stall of half the hosts caused an outage that did not end](bug-endless-overload.md) | 0.4 | current |
| [A shrinking epoch kept one sleeper too many](bug-even-epoch-at-dusk.md) | 0.6 | current |
| [A read that failed left a seat's listings of a bucket locked](bug-failed-read-locks-listings.md) | 0.6 | current |
| [A removed founder's old epoch kept new homes from taking a partition over](bug-founder-holds-old-epoch.md) | 0.6 | current |
| [Once the founding laptops were replaced, a device that started got 503](bug-founders-retired.md) | 0.4 | current |
| [A full disk and a restart stopped three homes, and `rescue` saw nothing](bug-full-disk-restart.md) | 0.4 | current |
| [One laptop with a full or sick disk stopped collection on every laptop](bug-full-disk-vetoes.md) | 0.4 | current |
| [A verdict or a revocation let one old disk undo writes](bug-gone-and-old-disk.md) | 0.4 | current |
| [Requests were refused while the cooperative grew](bug-growth.md) | 0.4 | current |
| [A guest's `let-go` freed blocks of another member's bucket](bug-guest-lets-go.md) | 0.6 | current |
| [A guest's invisible records stopped all the owner's writes](bug-guest-lockout.md) | 0.4 | current |
| [A guest's Complete or retry got 503 if others overtook it](bug-guests-overtaken-complete.md) | 0.6 | current |
| [A partition stopped for good after a minority had voted to park it](bug-half-parked.md) | 0.6 | current |
| [Rot in the index file's headers spun or crashed a host](bug-header-rot.md) | 0.4 | current |
| [A laptop that had woken could be taken to sleep on](bug-hints-out-of-order.md) | 0.6 | current |
| [An idle copy of the index was dropped after seven days, whatever it held](bug-idle-copy-dropped-uncompared.md) | 0.6 | current |
| [A dead disk crashed its host, and a hung one froze it](bug-index-page-fault.md) | 0.4 | current |
| [A seat that fell behind kept every write waiting](bug-lagging-seat-memory.md) | 0.6 | current |
| [A revoked device wrote through its member's donated laptop](bug-laptop-writes.md) | 0.4 | current |
| [A run that opened its index late did not count as live](bug-late-open-drops-note.md) | 0.4 | current |
| [A laptop that woke declined seats for a minute](bug-leaving-after-waking.md) | 0.4 | current |
| [A read-only guest with a seat removed keys from listings for good](bug-listing-reader.md) | 0.4 | current |
| [After a logout, the next restart of a node counted as a reboot](bug-logout-erases-note.md) | 0.6 | current |
| [A seat that had frozen itself waited for turns that nobody would take](bug-lone-frozen-seat-waits.md) | 0.6 | current |
| [One laptop with a later epoch stops three that were restored](bug-lone-later-epoch.md) | 0.4 | current |
| [DeleteBucket could fail on every try after millions of deletions](bug-long-look.md) | 0.4 | current |
| [A long read of an epoch that nobody confirmed never ended](bug-long-read-never-ends.md) | 0.6 | current |
| [Any reply of the index could be 8 MiB](bug-long-replies.md) | 0.4 | current |
| [Collection took a lost or late objection for consent](bug-lost-objection-erases-blocks.md) | 0.6 | current |
| [A power cut between two renames discarded a mended index](bug-mend-rename.md) | 0.4 | current |
| [One laptop's mended index stopped a bucket of three seats](bug-mended-seat-stops-bucket.md) | 0.6 | current |
| [A node that had mended its index file kept no restart note](bug-mended-without-note.md) | 0.4 | current |
| [A gateway that had believed lying founders never found the true seats](bug-misled-gateway.md) | 0.4 | current |
| [A crash as a short generation ended froze a partition whose third seat had a long one](bug-mixed-generations-freeze.md) | 0.4 | current |
| [Hosts with different `generation` settings kept partitions frozen](bug-mixed-generations.md) | 0.4 | current |
| [Two live seats of three waited for a witness](bug-morning-needs-witness.md) | 0.4 | current |
| [A device that started at night read nothing](bug-night-newcomer.md) | 0.4 | current |
| [Three homes that took turns did not carry a night](bug-night-relay.md) | 0.4 | current |
| [The night's test could ask for what no quorum gives](bug-night-test-draws-lids-at-once.md) | 0.6 | current |
| [A home's seat stayed on its laptop that sleeps](bug-night-wrong-laptop.md) | 0.4 | current |
| [Deleted data was never collected if three laptops were shut down every night](bug-nightly-shutdowns.md) | 0.4 | current |
| [`status` said "Nothing to repair" while a revoked laptop still had seats](bug-nothing-to-repair-before-seats-move.md) | 0.6 | current |
| [Rot in an index of 0.1 or 0.2 stopped a bucket after the upgrade, or crashed the node](bug-old-index-rot.md) | 0.4 | current |
| [Seats of an old partition were not replaced](bug-old-partition.md) | 0.4 | current |
| [Laptops that a rescue of 0.4 had given up served old data](bug-old-rescue-serves.md) | 0.7 | current |
| [One altered seat can make a read stale](bug-one-seat-forgets.md) | 0.4 | current |
| [One lying seat of five stopped a partition](bug-one-seat-stops.md) | 0.4 | current |
| [A write that a plain one overtook could be acknowledged, and missing from the history](bug-overtaken-write-not-kept.md) | 0.6 | current |
| [Writes that raced on one key got 503, with no fault](bug-overtaken-write.md) | 0.6 | current |
| [Buckets parked for the night, though enough homes never slept](bug-owls-outvoted.md) | 0.4 | current |
| [A guest's PUT with no condition got 409 if its first try had been lost](bug-plain-put-gets-409.md) | 0.6 | current |
| [The test of a skipping player sometimes counted too many bytes](bug-player-test.md) | 0.4 | current |
| [After a power cut, three homes waited for the laptop that was behind](bug-power-cut-waits-for-laggard.md) | 0.6 | current |
| [Quick restarts with one of three homes asleep blocked new buckets](bug-quick-restarts.md) | 0.4 | current |
| [A guest without access was told that the homes are out of reach](bug-refused-as-outage.md) | 0.4 | current |
| [A running laptop whose `index/` was removed stayed out of service](bug-removed-index-folder-never-returns.md) | 0.6 | current |
| [`status` said "Nothing to repair" while a revoked laptop was a seat that the others needed](bug-removed-seat-wiped.md) | 0.4 | current |
| [The index stayed on removed laptops that held every seat](bug-removed-seats.md) | 0.4 | current |
| [With a full index, a repeated delete by ID got 507](bug-repeated-delete-gets-507.md) | 0.6 | current |
| [After every laptop was restored, `status` did not say why buckets had stopped](bug-restored-no-advice.md) | 0.4 | current |
| [`retire` called a laptop safe to unplug that could not open its index](bug-retire-ignores-unreadable-index.md) | 0.6 | current |
| [`retire` called a laptop safe to unplug while it held index records without a seat](bug-retire-owes-records.md) | 0.4 | current |
| [A revocation during a change of seats froze partitions for good](bug-revoked-midway.md) | 0.4 | current |
| [A revoked device overwrites or deletes, with one altered seat](bug-revoked-with-a-seat.md) | 0.4 | current |
| [A backup that had to be rewritten was not seen to be one](bug-rewritten-backup.md) | 0.4 | current |
| [Two running seats that found rot under writes stopped the bucket](bug-running-seats-never-count-again.md) | 0.6 | current |
| [Seats ignored `clock_offset`](bug-seats-ignore-clock-offset.md) | 0.6 | current |
| [A short generation switched parking off](bug-short-generation.md) | 0.4 | current |
| [An epoch that had shrunk waited for more lids](bug-shrunken-epoch-waits.md) | 0.6 | current |
| [Laptops called their disks failing after a power cut](bug-sick-after-reboot.md) | 0.5 | current |
| [Seats missed the 60 s after a night](bug-slow-morning.md) | 0.4 | current |
| [A bucket whose seats slept took 10 s to refuse](bug-slow-refusal.md) | 0.4 | current |
| [A seat's move sometimes took over two seconds](bug-slow-seat-move.md) | 0.4 | current |
| [A fast bedtime stops buckets for the night](bug-sparse-night.md) | 0.4 | current |
| [A change of seats held writes up for too long](bug-split-write.md) | 0.4 | current |
| [A seat answered from an older page](bug-stale-page.md) | 0.4 | current |
| ["Nothing to repair" while an emptied laptop's seats had not caught up](bug-status-blank-seats.md) | 0.4 | current |
| [`status` said for five minutes that laptops were catching up](bug-status-catching-up-for-minutes.md) | 0.6 | current |
| [`status` said that the data was safe while the index lacked a write](bug-status-misses-lost-write.md) | 0.4 | current |
| [Neither status nor doctor said that buckets waited for a rescue](bug-status-no-rescue.md) | 0.4 | current |
| [Many stewards kept each other from moving a partition off revoked laptops](bug-steward-duel.md) | 0.4 | current |
| [A laptop that held another epoch with the same number never rejoined](bug-twin-epoch.md) | 0.4 | current |
| [Two bodies of one write kept the seats apart](bug-twin-in-the-history.md) | 0.7 | current |
| [After an unshare or a revocation, an object got 503 while one of three homes was off](bug-twin-record-unreadable.md) | 0.6 | current |
| [One flipped bit on each of two laptops stopped a bucket for good](bug-two-rotten-bits.md) | 0.6 | current |
| [Two seats needed a rescue if one was lost](bug-two-seats.md) | 0.4 | current |
| [Among three homes, one emptied disk stopped buckets for good](bug-unaware-sleeper.md) | 0.6 | current |
| [After a grant had ended, three homes that slept in turn stopped](bug-unshare-stops-listing.md) | 0.6 | current |
| [An unsure seat served nothing for a minute after a handover that had failed](bug-unsure-seat-that-leaves.md) | 0.6 | current |
| [Unsure seats left a change to a removed laptop, and their partition stopped](bug-unsure-waits-for-removed.md) | 0.6 | current |
| [An upgrade on a full disk cost a host its seats](bug-upgrade-full-disk.md) | 0.4 | current |
| [`status` said "Nothing to repair" while everything was on removed laptops that were off](bug-upgrade-nothing-to-repair.md) | 0.4 | current |
| [A version that was current can be missing from the history](bug-version-leaves-history.md) | 0.6 | current |
| [A device that slept through a revocation sealed its first writes under keys that the revoked one had](bug-waking-device-old-keys.md) | 0.4 | current |
| [The attack in a guard's test did not always land](bug-warden-guard.md) | 0.4 | current |
| [Seats that a rescue gave up served old answers, and acknowledged writes that were then lost](bug-after-rescue.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [A failed PUT replaced a later change of metadata, if the metadata had been changed before](bug-copy-skips-failed-write.md) | 0.4 | replaced by [compare-and-swap](index-compare-and-swap.md) |
| [Given-up seats that cannot know of the rescue go on serving](bug-cut-off-seats.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [An emptied disk let given-up seats serve, if its node was restarted](bug-empty-disk-restarted.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [One emptied disk let seats that a rescue gave up serve again](bug-empty-disk-unfences.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [A clean restart made a seat depend on one other](bug-executor-away.md) | 0.4 | replaced by [waiting for the absent seat](index-no-leaps.md) |
| [Two lying homes can make a rescue necessary](bug-forged-rescue-note.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [Given-up seats that had become sure went on serving after the rescue's note reached them](bug-fork-outlasts-note.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [After a rescue, a former guest's writes never came back](bug-former-guest-unsalvaged.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [Carriers that returned after a rescue did not hand in their writes](bug-late-carriers.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [A month after a rescue, guests take a guest's write for a deletion](bug-lost-key-404.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [A short outage at night stopped every bucket until the morning](bug-night-blip.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [Gateways of 0.5 got 503 for racing locked writes](bug-old-gateway-locked-puts-fail.md) | 0.6 | replaced by [level 3 as the oldest that runs](refusing-old-programs.md) |
| [A partition that was rescued under 0.1 never gave space back](bug-old-rescue-never-collects.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [After a rescue under 0.1, returning laptops replaced later writes](bug-old-rescue-undoes-writes.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [While laptops run 0.5, a PUT that races with a Complete can get 503](bug-old-seats-fail-plain-puts.md) | 0.6 | replaced by [level 3 as the oldest that runs](refusing-old-programs.md) |
| [Racing PUTs spent the allowance for changes of versioning](bug-races-stop-bucket.md) | 0.6 | replaced by [level 3 as the oldest that runs](refusing-old-programs.md) |
| [A change of metadata after a rescue outranked the next sixteen writes](bug-rescue-copy-leaps.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [A returning laptop deleted a bucket that had taken writes since a rescue](bug-rescue-deleted-bucket.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [An upload that a rescue brought back ends when the lost laptops return](bug-rescue-ends-upload.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [Writes that came back after a rescue shut a bucket's guests out](bug-rescue-locks-guests.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [A rescue that only half of the homes still hold is not believed](bug-rescue-not-believed.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [Hosts took a rescue whose number no version has room for](bug-rescue-number-overflows.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [Lost laptops that returned one after another never handed in some members' writes](bug-rescue-one-at-a-time.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [After a rescue beside a retiring laptop, one laptop alone acknowledged writes](bug-rescue-one-seat.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [One emptied disk let the branch that a rescue gave up outvote it](bug-rescue-outvoted.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [Seats that returned during a rescue left two branches](bug-rescue-race.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [After a rescue from older copies, returning overwrites and deletions were refused](bug-rescue-refuses-returning-writes.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [An object whose metadata was changed after a rescue vanished when the lost laptops returned](bug-rescue-remade-bucket.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [After a rescue, a long-absent laptop brought back deleted names](bug-rescue-revives-names.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [A seat of a rescue from older copies kept its failed writes](bug-rescue-seat-keeps-failed-write.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [The last signer's `keyroute rescue` ran for many minutes, and said nothing](bug-rescue-slow.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [A change of metadata after a rescue kept a missing write from coming back](bug-rescue-then-copy.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [A restart let a rescue serve before the seats that it gave up had stopped](bug-rescue-wait-skipped.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [A flipped bit in `rescues.cbor` kept a device from its buckets](bug-rescues-rot.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [Laptops that were revoked before a rescue never handed in their writes](bug-revoked-return-after-rescue.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [Metadata that had been changed before could not be changed while one laptop of three slept](bug-second-amend.md) | 0.4 | replaced by [compare-and-swap](index-compare-and-swap.md) |
| [Seats that a rescue gave up served again once its own seats were revoked](bug-second-rescue-fork.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [Given-up seats that could not serve kept hosts from taking a second rescue](bug-second-rescue-refused.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [Given-up seats still served if their homes had other laptops, or one disk was emptied](bug-sibling-unfences.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [Dozens of new nodes on a few cores take minutes to make a first bucket](bug-starved-founding.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [`status` said "Nothing to repair" while laptops were handing in writes after a rescue](bug-status-while-handing-in.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [After a second rescue, the laptops of the first brought back no overwrite or deletion](bug-two-rescues.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [With two sick disks among five homes, hosts refused the rescue](bug-two-sick-no-rescue.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [A rescue that knew nothing of an earlier one let old versions replace later writes](bug-unknown-rescue.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [A rescue gave a former guest their access back for good](bug-unshare-undone.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [An old image inherited a will again, and the partition forked](bug-will-inherited-twice.md) | 0.4 | replaced by [waiting for the absent seat](index-no-leaps.md) |
| [A will named a lost laptop rather than one whose disk failed for a moment](bug-will-names-lost-laptop.md) | 0.4 | replaced by [waiting for the absent seat](index-no-leaps.md) |
| [A will named a revoked laptop, which then went for good](bug-will-names-revoked.md) | 0.4 | replaced by [waiting for the absent seat](index-no-leaps.md) |
| [A will named a laptop whose disk had failed](bug-will-names-sick.md) | 0.4 | replaced by [waiting for the absent seat](index-no-leaps.md) |
| [A restart and then a shutdown left a will that named a dead laptop](bug-will-names-sleeper.md) | 0.4 | replaced by [waiting for the absent seat](index-no-leaps.md) |
| [A guest who may write can hide or invent names in listings](bug-writer-edits-listing.md) | 0.4 | replaced by [snapshots that only the owner makes](listings-owner-only.md) |
| [A keeper's word for a restored disk undid acknowledged writes](bug-wrong-word.md) | 0.6 | replaced by [waiting for the absent seat](index-no-leaps.md) |

## lab

| Entry | Release | Status |
|---|---|---|
| [Checks had been loosened after they failed](bug-loosened-checks.md) | 0.4 | open |
| [The lab's client took an interim answer for the answer](bug-interim-answer.md) | 0.4 | current |
| [The test of planted faults needed a second of real time](bug-planted-faults.md) | 0.4 | current |
| [The test of the remapping NAT gave each packet half a second](bug-remap-test.md) | 0.4 | current |

## launch

| Entry | Release | Status |
|---|---|---|
| [A release that hung stopped the device for three minutes](bug-hung-release.md) | 0.6 | open |
| [On Windows a service's commands do not follow its upgrade](bug-windows-service-programs.md) | 0.6 | open |
| [A pause of 33 s failed a good release's trial](bug-pause-fails-a-trial.md) | 0.6 | current |
| [A program that was fetched again never passed its trial, and was killed](bug-refetched-program-is-killed.md) | 0.6 | current |
| [`keyroute stop` left a starting node to run](bug-stop-misses-starting-node.md) | 0.6 | current |
| [A good release failed its trial while all other laptops slept](bug-trial-killed-while-others-sleep.md) | 0.6 | current |

## mesh

| Entry | Release | Status |
|---|---|---|
| [An idle laptop with the only open port sends four times what the manual says](bug-idle-open-laptop-sends-more.md) | 0.6 | open |
| [A new public address loses the one open host](bug-open-host-renumbered.md) | 0.4 | open |
| [`doctor` called a lasting address good that led nowhere](bug-doctor-trusts-dead-lasting-address.md) | 0.6 | current |
| [A power cut emptied peers.json, and the device was lost to the mesh](bug-empty-peers.md) | 0.4 | current |
| [Anyone on the LAN could fill a node's memory by posing as its router](bug-false-router.md) | 0.4 | current |
| [Four waiting devices locked every further one at their address out](bug-fifth-newcomer-never-gets-in.md) | 0.6 | current |
| [During a flood of keys, a new device took over half a minute to get in touch](bug-flooded-newcomer.md) | 0.6 | current |
| [On a narrow line the packet test passed in fragments](bug-fragments-fool-mtu.md) | 0.4 | current |
| [A host with a ground address drew another node's packets](bug-ground-address.md) | 0.4 | current |
| [An invitation did not name the one open host](bug-invitation-lacks-open-host.md) | 0.4 | current |
| [A laptop's new address was ignored for ten minutes, though its lasting name was right](bug-lasting-name-ignored.md) | 0.6 | current |
| [A line that narrowed failed large requests for ten minutes](bug-line-narrows.md) | 0.4 | current |
| [A peer could turn its traffic on an address that it did not own](bug-mesh-unproved-address.md) | 0.6 | current |
| [A metered host carried other members' data over the trees](bug-metered-forwards.md) | 0.4 | current |
| [Two nodes that took each other for asleep could not meet over the trees](bug-mutual-sleepers.md) | 0.4 | current |
| [A narrow IPv6 path failed large requests, though IPv4 was sound](bug-narrow-ipv6.md) | 0.4 | current |
| [A stranger's frame cut off bulk data on a narrow line](bug-narrow-line.md) | 0.4 | current |
| [A line that was narrow only inwards made downloads hang](bug-narrow-path-stops-downloads.md) | 0.6 | current |
| [Invitations and waiting newcomers never got the lasting address](bug-newcomer-never-learns-lasting-name.md) | 0.6 | current |
| [A restart forgot which contacts have open ports](bug-open-contacts-forgotten.md) | 0.4 | current |
| [A laptop sent three times its `--uplink` while it passed on small calls](bug-relayed-calls-pass-uplink-limit.md) | 0.6 | current |
| [After a power cut, one host took every tree with old claims](bug-replayed-roots.md) | 0.4 | current |
| [After a few restarts of the hosts, a device was in no tree](bug-restarts-unroute.md) | 0.4 | current |
| [A laptop could not answer packets that arrived at an interface with no default route](bug-second-interface.md) | 0.4 | current |
| [One address stopped every recovery from a phrase](bug-stranger-blocks-recovery.md) | 0.4 | current |
| [Any stranger could crash any node](bug-stranger-crash.md) | 0.4 | current |
| [Twelve strangers halved the hosts' links](bug-thin-links.md) | 0.4 | current |
| [With a cable beside Wi-Fi, the open host lost every neighbour](bug-two-addresses.md) | 0.4 | current |
| [A second Close returned before the port was free](bug-udp-close.md) | 0.4 | current |
| [UPnP tried only a router's first answer, and went by the proxy](bug-upnp-first-answer.md) | 0.7 | current |

## node

| Entry | Release | Status |
|---|---|---|
| [A release that failed after its trial was kept, and went on spreading](bug-bad-after-trial.md) | 0.6 | current |
| [A cancelled call could end a node as if it had been stopped](bug-silent-exit.md) | 0.4 | current |
| [`status` confirmed copies that were known to be damaged](bug-status-says-safe.md) | 0.4 | current |
| [A device that was stolen just after `recover` held every era](bug-stolen-before-contact.md) | 0.4 | current |

## nodestate

| Entry | Release | Status |
|---|---|---|
| [One failed listing of `kept/` yielded a restored key](bug-failed-listing-yields-restored-key.md) | 0.6 | current |

## object

| Entry | Release | Status |
|---|---|---|
| [An Abort and a Complete both succeeded](bug-abort-and-complete.md) | 0.4 | current |
| [A copy of over 5 GiB to another bucket could never be read](bug-big-copy.md) | 0.4 | current |
| [A deleted bucket's upload was completed into the new bucket of that name](bug-complete-lands-in-new-bucket.md) | 0.6 | current |
| [A Complete that was repeated after 30 days replaced a later write](bug-complete-repeated-days-later.md) | 0.6 | current |
| [A conditional GET missed a write through a slow clock](bug-conditional-get.md) | 0.4 | current |
| [`lacking --copy` put an old version over a later plain write](bug-copy-back-covers-later-write.md) | 0.6 | current |
| [A rescue's copy replaced a client's acknowledged write](bug-copy-back-overwrites-new-write.md) | 0.6 | current |
| [Devices that raced to make a bucket were all told that it existed](bug-create-race.md) | 0.4 | current |
| [A guest's ListBuckets named a bucket that its owner had deleted](bug-dead-share.md) | 0.4 | current |
| [A delete got 503 just as its lock ended](bug-delete-as-lock-ends.md) | 0.6 | current |
| [A PUT and a DeleteBucket both succeeded, and the object was gone](bug-delete-bucket-loses-put.md) | 0.4 | current |
| [DeleteBucket never answered while another device looked at the bucket](bug-delete-bucket-never-ends.md) | 0.6 | current |
| [An earlier `rescue lacking` hid what a restore left out](bug-earlier-look-hides-left-out.md) | 0.6 | current |
| [Renaming hundreds of equal files was reported as a large deletion](bug-equal-files-rename-alarm.md) | 0.6 | current |
| [A failed PUT appeared after an acknowledged delete by id](bug-failed-put-outlives-null-delete.md) | 0.6 | current |
| [A test let its failed write reach a second seat](bug-failed-write-surfaces-late.md) | 0.6 | current |
| [One wrong clock aborted others' uploads](bug-fast-clock-aborts-uploads.md) | 0.4 | current |
| [PUTs were acknowledged into a bucket that no longer existed](bug-forfeited-put.md) | 0.4 | current |
| [After a restore, `history forget` promised to erase what stayed](bug-forget-after-restore-erases-nothing.md) | 0.6 | current |
| [A restore brought back objects that were deleted over 30 days ago](bug-forgotten-deletions.md) | 0.6 | current |
| [A guest's devices disagreed on whether a shared bucket existed](bug-forgotten-share.md) | 0.4 | current |
| [A guest's devices disagreed on a shared bucket that was forgotten while its owner was out](bug-forgotten-while-lapsed.md) | 0.4 | current |
| [A guest could not drop a former member's bucket for a year](bug-former-members-bucket.md) | 0.4 | current |
| [A GET that could not finish began anyway, if one holder was awake](bug-get-breaks-off.md) | 0.4 | current |
| [A bucket that was made again listed the uploads of the deleted one](bug-ghost-uploads.md) | 0.4 | current |
| [A guest could not upload one file with rclone, and `rmdir` dropped a full shared bucket](bug-guest-bucket.md) | 0.4 | current |
| [A guest could change what they had uploaded](bug-guest-forges-own-upload.md) | 0.7 | current |
| [A guest's invisible records stopped all the owner's writes](bug-guest-lockout.md) | 0.4 | current |
| [A guest's revoked device read on until the bucket's owner ran](bug-guests-thief.md) | 0.4 | current |
| [After a Complete was cut off, its repeat stored nothing, and an Abort stored the upload](bug-half-completed.md) | 0.4 | current |
| [A version that the seats kept was listed, but was not current](bug-half-deleted-version.md) | 0.6 | current |
| [A stolen device hides a locked version](bug-hidden-lock.md) | 0.6 | current |
| [Racing holds and tags of one locked version got 503](bug-hold-starves.md) | 0.6 | current |
| [A device without the newest key found nothing lacking, and let go](bug-keyless-device-lets-go.md) | 0.6 | current |
| [A device without the newest key finished a restore with no bucket](bug-keyless-device-restores-nothing.md) | 0.6 | current |
| [After one `rescue lacking --copy`, a newer version was hidden](bug-lacking-hides-newest-after-copy.md) | 0.6 | current |
| [Locks, metadata and settings that only lost laptops had were never offered back](bug-lacking-misses-locks-and-metadata.md) | 0.6 | current |
| [`rescue lacking` missed versions that an undo had brought back](bug-lacking-misses-undone-versions.md) | 0.6 | current |
| [`rescue lacking` missed a write that was dated before the deletion that it followed](bug-lacking-misses-write-after-delete.md) | 0.6 | current |
| [`rescue lacking --copy` overwrote a return to earlier contents](bug-lacking-overwrites-members-revert.md) | 0.6 | current |
| [`rescue lacking --copy` brought back a version that was deleted since the restore](bug-lacking-revives-deleted-version.md) | 0.6 | current |
| [A key could overwrite a whole bucket and raise no alarm](bug-large-change-hidden.md) | 0.6 | current |
| [An edit of a large older version took effect twice](bug-large-edit-made-twice.md) | 0.6 | current |
| [The page could store no new file of over 1 GiB](bug-large-file-never-stored.md) | 0.6 | current |
| [New tags on a large old version could be read, and then vanish](bug-large-head-edit-goes-back.md) | 0.6 | current |
| [A write of thousands of parts got 200, and was stored nowhere](bug-large-write-stored-nowhere.md) | 0.6 | current |
| [A PUT that was under way as versioning began replaced the `null` version](bug-late-put-destroys-null-version.md) | 0.6 | current |
| [A version in a later sealed format "did not exist"](bug-later-format-called-absent.md) | 0.6 | current |
| [After a large folder was deleted with versioning, every LIST got 503](bug-list-behind-markers-never-ends.md) | 0.6 | current |
| [One seat of five made a listing show an empty bucket](bug-listing-one-seat.md) | 0.4 | current |
| [A read-only guest with a seat removed keys from listings for good](bug-listing-reader.md) | 0.4 | current |
| [Gateways asked for a listing's turn in step, and none got it](bug-listing-turns.md) | 0.4 | current |
| [After a short power cut, a lock ended up to 15 minutes late](bug-lock-outlasts-power-cut.md) | 0.6 | current |
| [A page of versions named none as the latest](bug-no-latest-version.md) | 0.7 | current |
| [A listing showed versions twice, if a page had ended at `null`](bug-null-marker-repeats-versions.md) | 0.6 | current |
| [A read of the `null` version got 404, although the key always had one](bug-null-version-called-absent.md) | 0.6 | current |
| [An old `--all` code replaced the present one](bug-old-code.md) | 0.4 | current |
| [A Complete that 0.5 had left half done still overwrote later writes](bug-old-half-complete-overwrites.md) | 0.6 | current |
| [Ranges of an object of 0.4 failed one after another](bug-old-ranges-fail-one-by-one.md) | 0.6 | current |
| [An upload that another overtook was dated too late, so a sync kept its old contents](bug-overtaken-upload.md) | 0.4 | current |
| [An owner who accepted their own code got a second name for the bucket](bug-own-share-alias.md) | 0.4 | current |
| [A client's parallel transfers could take a gateway to the bound on its memory](bug-parallel-transfers-swell-gateway.md) | 0.6 | current |
| [The parts in a deleted bucket keep their quota if the node stops](bug-parts-keep-quota.md) | 0.4 | current |
| [A guest's PUT with no condition got 409 if its first try had been lost](bug-plain-put-gets-409.md) | 0.6 | current |
| [A guest who "may read" wrote and deleted](bug-reader-writes.md) | 0.4 | current |
| [A batch delete or a CreateBucket got 403, and took effect](bug-refused-but-done.md) | 0.4 | current |
| [A DeleteBucket that was refused had destroyed the uploads](bug-refused-delete-aborts-uploads.md) | 0.4 | current |
| [A PUT that got 507 could be stored all the same](bug-refused-for-room-and-stored.md) | 0.6 | current |
| [One sleeping bucket, or many buckets, kept `device rekey` from finishing](bug-rekey-stuck.md) | 0.4 | current |
| [A renaming's unanswered delete took effect after its copy had been deleted](bug-rename-delete-lands-late.md) | 0.6 | current |
| [A renaming was reported as a large deletion](bug-rename-hides-alarm.md) | 0.6 | current |
| [A repeated Complete got 404 although it had stored its object](bug-repeat-gets-404-after-abort.md) | 0.6 | current |
| [A repeated Complete misses its object after an Abort and a change](bug-repeat-gets-503-after-abort.md) | 0.6 | current |
| [A repeated Complete loses its version ID once that version is deleted](bug-repeat-loses-id-after-delete.md) | 0.6 | current |
| [A repeat lost its version ID if versioning had begun during the first attempt](bug-repeat-loses-id-as-versioning-begins.md) | 0.6 | current |
| [After 32 later versions, a repeated request got 200 with no version id](bug-repeat-names-no-version.md) | 0.6 | current |
| [After a repeated Complete, an object's metadata could not be changed while a laptop slept](bug-repeat-then-copy.md) | 0.4 | current |
| [A repeated Complete got 400 although its object was stored](bug-repeated-complete-invalid-part.md) | 0.6 | current |
| [After an overwrite, a repeated Complete lacked the first answer's checksum](bug-repeated-complete-lacks-checksum.md) | 0.6 | current |
| [A repeated Complete loses its version ID](bug-repeated-complete-lacks-version-id.md) | 0.6 | current |
| [A repeated Complete put its object back over a later PUT or DELETE](bug-repeated-complete-overwrites.md) | 0.6 | current |
| [With a full index, a repeated delete by ID got 507](bug-repeated-delete-gets-507.md) | 0.6 | current |
| [`rescue lacking --copy` gives a `null` version an ID](bug-rescued-null-gets-an-id.md) | 0.6 | current |
| [A second run of a restore hid the newest version from `rescue lacking`](bug-restore-again-hides-newest.md) | 0.6 | current |
| [`restore --as` revived a version in a copy that 0.5 had begun](bug-restore-as-again-after-upgrade.md) | 0.6 | current |
| [`rescue restore --as` changed `null` versions, and dropped the state of versioning](bug-restore-as-changes-versions.md) | 0.6 | current |
| [With a fast clock, a second `restore --as` undid deletions](bug-restore-as-fast-clock-revives-deletes.md) | 0.6 | current |
| [A further `restore --as` said nothing of deletions that it had found since](bug-restore-as-keeps-deleted.md) | 0.6 | current |
| [`restore --as` mixed two buckets into one](bug-restore-as-mixes-buckets.md) | 0.6 | current |
| [A further `rescue restore --as` undid a client's change of tags or of a hold](bug-restore-as-puts-labels-back.md) | 0.6 | current |
| [`rescue restore --as` left objects out if the new name had been used before](bug-restore-as-skips-keys.md) | 0.6 | current |
| [A restore opened as empty a bucket of which no record had been read](bug-restore-opens-empty-bucket.md) | 0.6 | current |
| [A restore made a version current that had been deleted by its id](bug-restore-revives-deleted-version.md) | 0.6 | current |
| [A restore revived deleted versions that had once had a lock](bug-restore-revives-once-locked-versions.md) | 0.6 | current |
| [A flipped bit among the found records made a restore put an older version in place](bug-restore-trusts-rotten-found-file.md) | 0.6 | current |
| [A restored lock ended by the clocks alone](bug-restored-lock-ends-by-clocks.md) | 0.6 | current |
| [A test took a write in doubt for one that had failed](bug-room-test-forgets-a-write-in-doubt.md) | 0.6 | current |
| [A lifecycle rule erased a version that it had to keep](bug-rule-erases-protected-version.md) | 0.6 | current |
| [A lifecycle rule brought deleted objects back](bug-rule-revives-deleted-object.md) | 0.6 | current |
| [No lifecycle rule acted on a key with an old `null` version from a suspension](bug-rule-stops-at-null-version.md) | 0.6 | current |
| [Lifecycle rules that were set again did nothing until the next day](bug-rules-set-again-do-nothing.md) | 0.6 | current |
| [A second version of thousands of parts with checksums got 503 at every try](bug-second-version-too-large.md) | 0.6 | current |
| [The 17th shared bucket was never offered](bug-seventeenth-offer-never-shown.md) | 0.6 | current |
| [A deleted share came back to a guest's list when its owner used the name again](bug-share-returns.md) | 0.4 | current |
| [A guest got a bucket name that rclone and restic refuse](bug-shared-name-dot.md) | 0.4 | current |
| [The code of a bucket shared with everyone outlived a membership](bug-shared-with-all.md) | 0.4 | current |
| [A bucket's snapshots stopped after a mass deletion, or by one seat's number](bug-snapshot-ends.md) | 0.4 | current |
| [A thief spoilt an unused bucket name for good](bug-spoilt-name.md) | 0.6 | current |
| [One spoilt policy ended its bucket, and failed ListBuckets and `rekey`](bug-spoilt-policy.md) | 0.4 | current |
| [`status` called the quota full while uploads succeeded](bug-status-says-uploads-refused.md) | 0.6 | current |
| [A file that changed during its upload was never backed up again by `aws s3 sync`](bug-sync-misses-edit.md) | 0.4 | current |
| [After tagging, an object got 412 for its own date](bug-tags-outdate-an-object.md) | 0.6 | current |
| [A change that another request had taken back was acknowledged](bug-taken-back.md) | 0.6 | current |
| [With two large versions, a hold or an undo looped and filled the index](bug-two-large-versions-loop.md) | 0.6 | current |
| [An undo said that a `null` version was back, and it was not](bug-undo-drops-null-version.md) | 0.6 | current |
| [An undo to a time during a restore removed what that wrote later](bug-undo-into-a-restore-empties-bucket.md) | 0.6 | current |
| [An undo left deleted the versions whose deletion was cut off](bug-undo-misses-cut-off-deletes.md) | 0.6 | current |
| [Undoing a renaming left both names](bug-undo-of-rename.md) | 0.6 | current |
| [An undo overwrote writes that came after its plan](bug-undo-overwrites-later-writes.md) | 0.6 | current |
| [An undo blamed a writer that was not there, and its rerun put later tags back](bug-undo-restores-later-tags.md) | 0.6 | current |
| [An undo made an object readable that was deleted both then and now](bug-undo-revives-deleted-object.md) | 0.6 | current |
| [A version did not return if a copy of it was current](bug-undo-skips-version-with-a-twin.md) | 0.6 | current |
| [An undo switched versioning and object lock on, unasked](bug-undo-switches-lock-on.md) | 0.6 | current |
| [An undo and a restore took contents on sleeping laptops for lost](bug-undo-takes-sleepers-for-lost.md) | 0.6 | current |
| [With two wrong clocks, an undo picked the wrong version](bug-undo-wrong-clocks.md) | 0.6 | current |
| [A device that was recovered among lost laptops used the old bucket](bug-unheard-device.md) | 0.7 | current |
| [A guest could forge ranges of objects that 0.4 stored](bug-unsigned-ranges.md) | 0.6 | current |
| [Each change of seats made locks end later](bug-uptime-drifts.md) | 0.6 | current |
| [`usage` showed nobody what a guest had stored under 0.3](bug-usage-omits-old-guest-objects.md) | 0.6 | current |
| [A PUT got 200 and a version id, and that version never existed](bug-version-lost-as-versioning-begins.md) | 0.6 | current |
| [One lost packet made a change of metadata fail for as long as a seat slept](bug-copy-fences-itself.md) | 0.4 | replaced by [compare-and-swap](index-compare-and-swap.md) |
| [Deleting a bucket that a rescue has left empty ends the writes that return](bug-deleted-before-return.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [A write that failed could take effect after a later change of metadata](bug-failed-write-after-copy.md) | 0.4 | replaced by [compare-and-swap](index-compare-and-swap.md) |
| [After a rescue, ListBuckets left out a bucket that only a guest had written to](bug-guest-write-unlisted.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [A stalled Complete undid a PUT, after a device of 0.5 had completed the same upload](bug-old-twin-completes-again.md) | 0.6 | replaced by [level 3 as the oldest that runs](refusing-old-programs.md) |
| [After a rescue, ListBuckets left out a bucket that held objects](bug-remade-unlisted.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [A returning laptop deleted a bucket that had taken writes since a rescue](bug-rescue-deleted-bucket.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [A running device went on using a policy that a rescue had lost](bug-rescue-ghost-bucket.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [Writes that came back after a rescue shut a bucket's guests out](bug-rescue-locks-guests.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [Signing a rescue stopped a guest's healthy shared buckets](bug-rescue-stops-shared.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [A rescue of the catalog alone left a bucket out of ListBuckets](bug-rescue-unlists-bucket.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [A name whose deletion came back after a rescue got 503 in place of 404](bug-salvage-end-503.md) | 0.4 | replaced by [successors](rescue-deleted.md) |
| [Metadata that had been changed before could not be changed while one laptop of three slept](bug-second-amend.md) | 0.4 | replaced by [compare-and-swap](index-compare-and-swap.md) |
| [A copy onto itself that kept the metadata undid a racing change of it](bug-self-copy-metadata.md) | 0.4 | replaced by [compare-and-swap](index-compare-and-swap.md) |
| [Changing an object's metadata undid a racing PUT or DELETE](bug-self-copy.md) | 0.4 | replaced by [compare-and-swap](index-compare-and-swap.md) |
| [A guest who may write can hide or invent names in listings](bug-writer-edits-listing.md) | 0.4 | replaced by [snapshots that only the owner makes](listings-owner-only.md) |

## page

| Entry | Release | Status |
|---|---|---|
| ["Add a folder" left out links, and files whose names are not in UTF-8](bug-add-folder-leaves-files-out.md) | 0.6 | current |
| [A former guest's page went on showing the album](bug-album-stays-open.md) | 0.6 | current |
| [The page blamed sleeping laptops for every refusal](bug-every-503-blames-laptops.md) | 0.6 | current |
| [The page stored a mix of two versions of a file](bug-file-saved-during-upload-is-mixed.md) | 0.6 | current |
| [Only one voter was warned of a newcomer's name](bug-namesake-warns-one-voter.md) | 0.6 | current |
| [The page promised new keys to guests who need a new code](bug-new-keys-shut-guests-out.md) | 0.6 | current |
| [Small faults of the page](bug-page-small-faults.md) | 0.6 | current |
| [The page gave untrue reports, and had dead ends](bug-page-untrue-reports.md) | 0.7 | current |
| [The page's Replace overwrote a version that the member had not been asked about](bug-replace-hits-later-write.md) | 0.6 | current |
| [Two shared buckets of one name looked the same](bug-shared-buckets-lack-owner.md) | 0.6 | current |
| [Space kept an old answer, and named no dead laptop](bug-space-never-updates.md) | 0.6 | current |
| [Uploads began again after Stop](bug-stop-does-not-stop.md) | 0.6 | current |
| [Work that stopped did not say how far it had got](bug-stopped-work-not-counted.md) | 0.6 | current |
| [The page called a device shut out before any laptop knew](bug-unheard-revocation-called-done.md) | 0.6 | current |
| ["Bring back" in the Versions dialog put another version in place](bug-versions-brings-back-wrong-one.md) | 0.6 | current |
| ["Add a folder" left out files with such names as "Why?.pdf"](bug-add-folder-drops-ordinary-names.md) | 0.6 | replaced by [folders that the node reads](bug-add-folder-leaves-files-out.md) |
| [A dropped folder was stored again and again](bug-dropped-folder-never-ends.md) | 0.6 | replaced by [folders that the node reads](bug-add-folder-leaves-files-out.md) |

## presence

| Entry | Release | Status |
|---|---|---|
| [A laptop that had woken could be taken to sleep on](bug-hints-out-of-order.md) | 0.6 | current |

## provision

| Entry | Release | Status |
|---|---|---|
| [A second `provision` brought removed S3 keys back](bug-provision-again.md) | 0.4 | current |

## quota

| Entry | Release | Status |
|---|---|---|
| [A fourth, smaller home stopped every write](bug-small-fourth-home.md) | 0.4 | current |
| [With one tiny home of three, writes got no third copy](bug-tiny-home.md) | 0.4 | current |

## repair

| Entry | Release | Status |
|---|---|---|
| [A thief could give hosts false bytes under the names of blocks of 0.4](bug-earlier-blocks.md) | 0.7 | open |
| [Deleted blocks stayed after 35 generations](bug-late-collection.md) | 0.6 | open |
| [Third copies that took minutes](bug-late-third-copies.md) | 0.5 | open |
| [Altered programs can take the room that is kept for repair](bug-repair-room.md) | 0.4 | open |
| [A few blocks got their third copy late, on saturated cores](bug-slow-repair-start.md) | 0.4 | open |
| [Half a block from a power cut holds a retirement up](bug-torn-write-holds-retirement.md) | 0.6 | open |
| [A host that beat but never answered was never replaced](bug-beating-host.md) | 0.4 | current |
| [A laptop could be judged gone after 46 hours, not 48](bug-early-verdict.md) | 0.4 | current |
| [Among many homes, an emptied disk waited hours for its blocks](bug-empty-disk-waits.md) | 0.4 | current |
| [One host's word, or one member's blocks, stop repair](bug-false-liars.md) | 0.4 | current |
| [A host could miss another's return, and a test failed by chance](bug-flaky-sick-disk.md) | 0.6 | current |
| [Third copies waited for a holder that had declined, and a test failed by chance](bug-flaky-third-copies.md) | 0.6 | current |
| [Garbage could pass back and forth between its holders](bug-garbage-returns.md) | 0.4 | current |
| [A laptop that was once given up was never copied from again](bug-given-up-for-good.md) | 0.4 | current |
| [A laptop that never stored its blocks counted as a copy](bug-host-fakes-copy.md) | 0.7 | current |
| [Repair refused the last copy of a keeper's blocks](bug-last-copy-refused.md) | 0.4 | current |
| [A disk that was mounted after the start was never listed](bug-late-mount.md) | 0.4 | current |
| [After a passing disk error, `lend off` never freed the disk](bug-lent-disk-never-recovers.md) | 0.6 | current |
| [A volume of over 100,000 blocks was listed only in part](bug-long-list.md) | 0.4 | current |
| [Collection took a lost or late objection for consent](bug-lost-objection-erases-blocks.md) | 0.6 | current |
| [A laptop that napped during a repair shunned its healthy sources](bug-nap-mutes-sources.md) | 0.4 | current |
| [A laptop that never sleeps kept deleted data for weeks](bug-night-visits.md) | 0.4 | current |
| [Repair stopped with the disks half empty](bug-no-room-for-repair.md) | 0.4 | current |
| [On a slow line, repair fetched again what an order had already brought](bug-order-sent-twice.md) | 0.4 | current |
| ["Nothing to repair" as soon as a removed laptop's disk was mended](bug-removed-disk-mended.md) | 0.4 | current |
| [Just after a removed laptop's disk was put back, `status` said to switch off the only copies](bug-removed-disk-put-back.md) | 0.4 | current |
| ["Nothing to repair" while a removed laptop missed the disk with the only copies](bug-removed-disk-unplugged.md) | 0.4 | current |
| [After a nap of removed laptops, `status` said "Nothing to repair" while they had the only copies](bug-removed-naps.md) | 0.4 | current |
| [Repair waited for a sleeper, or was refused for a quota](bug-repair-blocked.md) | 0.6 | current |
| [`status` showed repair that was done, and passed over a removed laptop's disk](bug-repair-not-there.md) | 0.4 | current |
| [`status` said that blocks were only on a removed laptop, long after they were repaired](bug-repaired-but-reported.md) | 0.4 | current |
| [`retire` said "safe to unplug" of last copies that it could not read](bug-retire-leaves-unreadable-blocks.md) | 0.6 | current |
| [A rotten copy elsewhere, or its own sick disk, stopped `retire` without a word](bug-retire-stalls.md) | 0.4 | current |
| [`retire` said "safe to unplug" of blocks that it could not see](bug-retire-unplugged.md) | 0.4 | current |
| [`retire` did not end while another laptop was off](bug-retire-waits-for-absent-laptop.md) | 0.6 | current |
| [`status` said "Nothing to repair" after a laptop was revoked in mid-retirement](bug-retiring-then-revoked.md) | 0.4 | current |
| [After a member replaced a backup, repair of a lost home stopped short](bug-rewrite-stops-repair.md) | 0.4 | current |
| [A restart forgot the rot that had been found](bug-rot-forgotten.md) | 0.4 | current |
| [`status` found rotten copies, and nothing mended them](bug-rot-seen-not-mended.md) | 0.4 | current |
| [Rot in one folder of `blocks/` left its blocks in two homes for good](bug-rotten-folder-never-mended.md) | 0.6 | current |
| [A laptop that restarted often never collected, and never counted silence](bug-short-runs.md) | 0.4 | current |
| [One host that never replied stopped the others' repair](bug-silent-host.md) | 0.4 | current |
| [A retirement, or the word that repair was done, could come minutes after the last copy](bug-slow-ending.md) | 0.4 | current |
| [Nothing was copied from a removed laptop on a slow line](bug-slow-removed-laptop.md) | 0.4 | current |
| [The ration of spare copies depended on the order of reports](bug-spare-order.md) | 0.4 | current |
| [The scrub never read spare copies](bug-spares-never-scrubbed.md) | 0.6 | current |
| [Spare copies took more than their budget, on an overloaded machine](bug-spares-pass-their-limit.md) | 0.6 | current |
| [A flipped bit in a small file of state was believed](bug-state-rots.md) | 0.4 | current |
| [Two dead laptops among four homes were not replaced](bug-two-dead-laptops.md) | 0.4 | current |
| [A laptop that restarts daily never reported that its collection had stopped](bug-uncollected-forgotten.md) | 0.4 | current |
| [One unreadable catalogue hid 64 volumes from repair](bug-unreadable-catalogue.md) | 0.4 | current |
| [Four things that nobody had seen were reported as safe](bug-unseen-called-safe.md) | 0.7 | current |
| [A third copy came after 95 s](bug-young-block-waits.md) | 0.4 | current |

## roster

| Entry | Release | Status |
|---|---|---|
| [`home close` took an unfinished retirement](bug-close-before-retired.md) | 0.4 | current |
| [A damaged roster was never fetched from members who joined by invitation](bug-damaged-roster.md) | 0.4 | current |
| [After 32 devices, revoked ones too, the phrase set up no more](bug-device-limit.md) | 0.4 | current |
| [Revoking a lost phone undid an expulsion that was final](bug-final-undone.md) | 0.4 | current |
| [A hand-over readmitted revoked laptops](bug-hand-over-revocation.md) | 0.4 | current |
| [Vouching for an invitation's second user shut the first out](bug-invitation-twice.md) | 0.4 | current |
| [Laptops whose keepers' admissions lapsed vanished, with other members' only copies](bug-lapsed-keepers.md) | 0.4 | current |
| [Once keepers lowered their offers, older data was refused repair](bug-less-disk-stops-repair.md) | 0.4 | current |
| [The level rose after all laptops had been taken back to 0.5](bug-level-rises-after-take-back.md) | 0.6 | current |
| [Later newcomers took devices from an earlier one](bug-newcomer-loses-devices.md) | 0.4 | current |
| [An earlier keeper could revoke an adopted laptop for ever](bug-old-keeper-revokes.md) | 0.7 | current |
| [After an upgrade, expelled members returned and admitted ones were shut out](bug-old-votes.md) | 0.4 | current |
| [A keeper who revoked their dead laptop did not get their writes back after a rescue](bug-one-returns.md) | 0.4 | current |
| [A device took a withdrawn release on the word of a laptop that had slept too](bug-own-laptop-vouches-for-withdrawn-release.md) | 0.6 | current |
| [One laptop of a panel could admit two users of an invitation](bug-panel-signs-twice.md) | 0.7 | current |
| [One lapsed vote deleted every bucket of a readmitted member](bug-readmitted-member.md) | 0.4 | current |
| [A program that was fetched again never passed its trial, and was killed](bug-refetched-program-is-killed.md) | 0.6 | current |
| [`host --disk` on a restored laptop retired it](bug-restored-host-retires.md) | 0.4 | current |
| [`device revoke` succeeded while most seats had not heard](bug-revocation-lag.md) | 0.7 | current |
| [A lapsed member's revocation reported success, and reached nobody](bug-revoke-while-out.md) | 0.4 | current |
| [Two changes of the roster that cross could undo one of them](bug-roster-races.md) | 0.6 | current |
| [Among few homes, only the first of two overlapping decisions became final](bug-second-newcomer-not-final.md) | 0.6 | current |
| [Replacing the last settlement un-admitted a member, or skipped the week for objections](bug-settlement-replaced.md) | 0.4 | current |
| [Six seniors could take over a cooperative that nobody watches](bug-six-seniors.md) | 0.4 | current |
| [A fourth, smaller home stopped every write](bug-small-fourth-home.md) | 0.4 | current |
| [A flipped bit in a small file of state was believed](bug-state-rots.md) | 0.4 | current |
| [Three strangers kept every roster change from a host](bug-stranger-hides-revocation.md) | 0.4 | current |
| [A good release failed its trial while all other laptops slept](bug-trial-killed-while-others-sleep.md) | 0.6 | current |
| [Two retirements at once left two homes, and `status` did not say so](bug-two-retire.md) | 0.4 | current |
| [A flaky test that was right: the keeper's offer was dropped](bug-wish-dropped.md) | 0.5 | current |
| [A withdrawn vote came back, and a member was expelled with two votes](bug-withdrawn-expulsion-returns.md) | 0.6 | current |
| [A withdrawn release was carried again, and laptops installed it](bug-withdrawn-release-returns.md) | 0.6 | current |
| [One ballot ended every node that heard it](bug-zero-ballot.md) | 0.4 | current |
| [Racing PUTs spent the allowance for changes of versioning](bug-races-stop-bucket.md) | 0.6 | replaced by [level 3 as the oldest that runs](refusing-old-programs.md) |
| [A rescue that knew nothing of an earlier one let old versions replace later writes](bug-unknown-rescue.md) | 0.4 | replaced by [successors](rescue-deleted.md) |

## rpc

| Entry | Release | Status |
|---|---|---|
| [One host that never replied stopped the others' repair](bug-silent-host.md) | 0.4 | current |
| [One address stopped every recovery from a phrase](bug-stranger-blocks-recovery.md) | 0.4 | current |
| [Strangers swelled a host to gigabytes, and any reply could do the like](bug-stranger-memory.md) | 0.4 | current |

## s3

| Entry | Release | Status |
|---|---|---|
| [Uploads whose clients have gone hold the line](bug-abandoned-uploads-hold-the-line.md) | 0.6 | open |
| [Three clients lose data or give up, though the gateway answers rightly](bug-clients-own-faults.md) | 0.4 | open |
| [A copy that only one holder could clone was stored six times](bug-copy-takes-double.md) | 0.6 | open |
| [A backup lost files beside a program that kept adding requests](bug-crowded-gateway.md) | 0.4 | open |
| [Python's s3fs barely progresses on a slow line](bug-fsspec-never-ends.md) | 0.4 | open |
| [A version 2 link can outlast seven days](bug-old-link.md) | 0.4 | open |
| [A copy onto itself gets 503 while others write its key](bug-self-copy-gets-503.md) | 0.6 | open |
| [`aws s3 sync` exited with 0, and files were not stored](bug-silent-timeout.md) | 0.4 | open |
| [An unmarked retry of a conditional write is not always recognised](bug-unmarked-retry.md) | 0.6 | open |
| [A gateway woke, and committed what its client had given up on](bug-abandoned-request.md) | 0.4 | current |
| [aiobotocore reported uploads as saved that were never sent](bug-aio-silent-put.md) | 0.4 | current |
| [`aws s3 mv --recursive` onto itself deleted every file of 8 MiB or more](bug-aws-mv-onto-itself.md) | 0.4 | current |
| [`aws s3 cp` between buckets exited with 0, and there was no copy](bug-aws-silent-copy.md) | 0.4 | current |
| [If the node stopped during an upload, the aws cli and boto3 spun for ever](bug-aws-spins.md) | 0.4 | current |
| [Dating an upload by its start made two conditions answer wrongly](bug-backdated-conditions.md) | 0.4 | current |
| [A batch delete got 503 while it made progress, on every try](bug-batch-delete.md) | 0.4 | current |
| [Over HTTP/1.0, a remote batch that failed ended like one that had succeeded](bug-batch-fails-late.md) | 0.6 | current |
| [A batch that deleted many versions of one key hung while laptops slept](bug-batch-of-one-key-hangs.md) | 0.6 | current |
| [A sync keeps a stale file if two uploads of it began in one second](bug-bumped-date.md) | 0.4 | current |
| [Correcting a clock shut out the device's own S3 clients](bug-clock-offset.md) | 0.4 | current |
| [A conditional GET missed a write through a slow clock](bug-conditional-get.md) | 0.4 | current |
| [A copy got a checksum that was not of its bytes](bug-copy-checksum.md) | 0.4 | current |
| [A copy that began again was refused for its own first try](bug-copy-refused-for-own-garbage.md) | 0.6 | current |
| [If the node stopped during an upload to a link, `curl -f` exited with 0](bug-curl-silent-put.md) | 0.4 | current |
| [A write whose client was cut off replaced that client's next one](bug-cut-off-client.md) | 0.4 | current |
| [Deletes of absent keys filled small disks](bug-deletes-fill-disks.md) | 0.6 | current |
| [After an empty PUT was refused, an older boto3 hung on its next one](bug-empty-put-refused.md) | 0.4 | current |
| [A test let its failed write reach a second seat](bug-failed-write-surfaces-late.md) | 0.6 | current |
| [Batch deletes and ListBuckets took a gateway to four times its memory](bug-fan-out.md) | 0.4 | current |
| [Over a long path, `aws s3 sync` exited with 0 and files missing, with no fault](bug-far-client-silent.md) | 0.4 | current |
| [A test left an upload under way for the next one](bug-flaky-expect-continue.md) | 0.6 | current |
| [A former manager's repeat was told that its write had been refused](bug-former-manager-repeats.md) | 0.7 | current |
| [A guest's upload record crashed the owner's node](bug-guest-crash.md) | 0.4 | current |
| [A client that closed its side of the connection got status 499](bug-half-close.md) | 0.4 | current |
| [Some headers got 200 and were not honoured](bug-headers-silently-ignored.md) | 0.6 | current |
| [A condition whose day had one digit was ignored](bug-ignored-date.md) | 0.4 | current |
| [Behind a tunnel, the aws cli and boto3 still spun if the node stopped or crashed](bug-interim-spins.md) | 0.4 | current |
| [On a busy line, Java's HTTP clients could not upload with `Expect: 100-continue`](bug-java-expect.md) | 0.4 | current |
| [JavaScript's SDK stalled for minutes, and lost uploads, on a healthy line](bug-js-held-body.md) | 0.4 | current |
| [A script on version 2 of JavaScript's SDK exited with 0 when an answer broke off](bug-js2-plain-end.md) | 0.4 | current |
| [A slow copy that failed never ended for version 2 of Amazon's JavaScript SDK](bug-js2-silent-copy.md) | 0.4 | current |
| [A client with no key shut everybody out of a gateway](bug-keyless-forms-shut-gateway.md) | 0.6 | current |
| [After one failed read of `s3-keys.json`, every request got 403](bug-keys-stay-refused.md) | 0.4 | current |
| [A name that is not UTF-8 spoilt its folder's listing](bug-latin-name.md) | 0.4 | current |
| [`mc mirror -a` copied nothing, and exited with 0](bug-mc-mirror.md) | 0.4 | current |
| [`mc mv` between buckets exited with 0, and the file was in neither](bug-mc-mv-loses-file.md) | 0.4 | current |
| [A failed ListBuckets logged a bucket's name](bug-names-in-log.md) | 0.4 | current |
| [A PUT that declared no length got 200, and emptied the object](bug-no-length.md) | 0.4 | current |
| [A read that failed after a few bytes had no status line](bug-no-status-line.md) | 0.4 | current |
| [An upload that another overtook was dated too late, so a sync kept its old contents](bug-overtaken-upload.md) | 0.4 | current |
| [An object's PUT made a bucket, and its bytes were dropped](bug-put-makes-bucket.md) | 0.4 | current |
| [Beside an upload by the aws cli on a narrow line, rclone stored no photo](bug-rclone-held.md) | 0.4 | current |
| [A batch delete or a CreateBucket got 403, and took effect](bug-refused-but-done.md) | 0.4 | current |
| [A batch delete from another machine got 503 after minutes](bug-remote-batch-runs-out-of-probes.md) | 0.6 | current |
| [A removed S3 key could still overwrite files](bug-removed-key-writes-later.md) | 0.6 | current |
| [Held retries used up the aws cli's allowance, and a restore missed files](bug-retry-quota.md) | 0.4 | current |
| [Ruby's SDK got no signs of life, and timed out on a full line](bug-ruby-no-signs.md) | 0.4 | current |
| [An s3cmd request that took over 22 s ended the command with "100 (Continue)"](bug-s3cmd-interim.md) | 0.4 | current |
| [`s3cmd mv` of a file into its own folder deleted it](bug-s3cmd-mv-onto-itself.md) | 0.4 | current |
| [`cp` into an s3fs mount exited with 0, and the file was not stored](bug-s3fs-complete.md) | 0.4 | current |
| [An upload link that signed a header and carried it in its query got 403](bug-signed-link-header.md) | 0.4 | current |
| [Some reads that boto3 signs with SigV2 were refused](bug-sigv2-refuses-some-reads.md) | 0.6 | current |
| [A clean stop of the node made the aws cli exit with 0, with a file missing or short](bug-silent-stop.md) | 0.4 | current |
| [A steady reader at 64 kbit/s was cut off as stalled](bug-slow-reader.md) | 0.4 | current |
| [Six small ways in which S3's answers were wrong](bug-small-answers.md) | 0.4 | current |
| [After a DELETE and a PUT through a slow clock, a conditional GET called the old version current](bug-stale-304.md) | 0.4 | current |
| [Requests whose body never came were never dropped](bug-stalled-body-kept.md) | 0.4 | current |
| [Behind a tunnel, one stop makes `aws s3 sync` exit with 0 and files missing](bug-stop-behind-tunnel.md) | 0.4 | current |
| [A clean stop sent no 503 to a client that was still sending slowly](bug-stop-while-sending.md) | 0.4 | current |
| [An upload to a paused node was dated by its waking, so a sync never sent a later edit](bug-sync-misses-edit-during-pause.md) | 0.6 | current |
| [A file that changed during its upload was never backed up again by `aws s3 sync`](bug-sync-misses-edit.md) | 0.4 | current |
| [An overwrite through a slow clock is never copied by `aws s3 sync` between buckets](bug-sync-slow-clock.md) | 0.4 | current |
| [A tab in metadata got SignatureDoesNotMatch](bug-tab-in-header.md) | 0.4 | current |
| [With TLS, two large PUTs shut out every other upload of the aws cli](bug-tls-big-puts.md) | 0.4 | current |
| [An object whose marker was removed got 412 for its own date](bug-undeleted-object-gets-412.md) | 0.6 | current |
| [A version 2 link to one object opened any other](bug-v2-link-reads-another-object.md) | 0.6 | current |
| [The holder of a version 2 link could add metadata](bug-v2-link-unsigned-metadata.md) | 0.6 | current |
| [A script's `fetch` failed for a link that the page had shown in an `<img>`](bug-vary-origin.md) | 0.4 | current |
| [A few requests within the limits made a gateway take gigabytes](bug-xml-swells-gateway.md) | 0.6 | current |
| [A failed PUT replaced a later change of metadata, if the metadata had been changed before](bug-copy-skips-failed-write.md) | 0.4 | replaced by [compare-and-swap](index-compare-and-swap.md) |
| [With `clock_offset`, `aws s3 sync` never backed up a changed file](bug-offset-hides-changes.md) | 0.4 | replaced by [dates by the laptops' clocks](bug-sync-slow-clock.md) |
| [Two uploads that began in one second got one date, however far apart they ended](bug-same-start-304.md) | 0.4 | replaced by [dates by an upload's start](dates-and-repeats.md) |

## scratch

| Entry | Release | Status |
|---|---|---|
| [A guest's listings kept failing once its disk had been full](bug-listing-stays-broken-after-full-disk.md) | 0.6 | current |

## scripts

| Entry | Release | Status |
|---|---|---|
| [Go reported the end of a fuzzer's time as a failure](bug-fuzz-deadline.md) | 0.4 | current |
| [The README's test command could not pass on two cores](bug-two-cores.md) | 0.4 | current |

## statefile

| Entry | Release | Status |
|---|---|---|
| [Four things that nobody had seen were reported as safe](bug-unseen-called-safe.md) | 0.7 | current |

## status

| Entry | Release | Status |
|---|---|---|
| [A laptop that died before its upgrade counted as running, and blocked a rescue](bug-dead-before-upgrade.md) | 0.4 | current |
| [`status` and `doctor` were silent about some blocks that lack a copy](bug-doctor-misses-repair.md) | 0.4 | current |
| [`status` and `doctor` found nothing wrong while a shared bucket waited for `device rekey`](bug-doctor-misses-unconfirmed.md) | 0.4 | current |
| [`doctor` called the versions good on a node that had not been restarted](bug-doctor-stale-node.md) | 0.4 | current |
| [`doctor` called a lasting address good that led nowhere](bug-doctor-trusts-dead-lasting-address.md) | 0.6 | current |
| [`doctor` measured the wrong disk when `blocks/` was on another](bug-doctor-wrong-disk.md) | 0.4 | current |
| [`doctor` told the keeper of a full disk to replace it](bug-full-called-broken.md) | 0.4 | current |
| [`status` charged a guest's uploads to the owner, and hosts charged the guest](bug-guest-quota.md) | 0.4 | current |
| [`status` said to store lost objects again, and named none](bug-lost-file-not-named.md) | 0.6 | current |
| [`doctor` called a new laptop of this very release too old](bug-new-laptop-called-too-old.md) | 0.6 | current |
| [A laptop stayed over a lowered offer, and `doctor` called that good](bug-over-its-offer.md) | 0.4 | current |
| [An interrupted `recover` left every future key on the device for good](bug-recover-keeps-all-eras.md) | 0.4 | current |
| [`doctor` told the keeper of a removed laptop to offer more disk](bug-removed-doctor.md) | 0.4 | current |
| [`status` gave the signal to wipe removed laptops that had not been upgraded](bug-removed-not-upgraded.md) | 0.4 | current |
| [`status` said "Nothing to repair" while a revoked laptop was a seat that the others needed](bug-removed-seat-wiped.md) | 0.4 | current |
| [`status` showed repair that was done, and passed over a removed laptop's disk](bug-repair-not-there.md) | 0.4 | current |
| [`status` found rotten copies, and nothing mended them](bug-rot-seen-not-mended.md) | 0.4 | current |
| [`status` said "last seen -3 seconds ago"](bug-seen-in-future.md) | 0.4 | current |
| [`status` did not name a sick disk](bug-status-misses-disk.md) | 0.4 | current |
| [`status --all` said "Yes" while a locked old version was lost](bug-status-misses-lost-versions.md) | 0.6 | current |
| [`status` said that the data was safe while the index lacked a write](bug-status-misses-lost-write.md) | 0.4 | current |
| [`status` said "Nothing to repair" while blocks lacked a copy](bug-status-no-repair.md) | 0.4 | current |
| [Neither status nor doctor said that buckets waited for a rescue](bug-status-no-rescue.md) | 0.4 | current |
| [`status` said "Yes" without saying what it had not checked](bug-status-overclaims.md) | 0.6 | current |
| [A shared library hid the loss of a member's own objects from `status`](bug-status-samples-others.md) | 0.4 | current |
| [`status` called safe objects lost](bug-status-says-lost.md) | 0.4 | current |
| [`status` called the quota full while uploads succeeded](bug-status-says-uploads-refused.md) | 0.6 | current |
| [With one tiny home of three, writes got no third copy](bug-tiny-home.md) | 0.4 | current |
| [Two retirements at once left two homes, and `status` did not say so](bug-two-retire.md) | 0.4 | current |
| [Four things that nobody had seen were reported as safe](bug-unseen-called-safe.md) | 0.7 | current |
| [`status` said "Nothing to repair" while everything was on removed laptops that were off](bug-upgrade-nothing-to-repair.md) | 0.4 | current |

## upgrade

| Entry | Release | Status |
|---|---|---|
| [A lid that closes while another laptop upgrades stops a bucket](bug-lid-during-a-turn.md) | 0.6 | open |
| [A release that failed after its trial was kept, and went on spreading](bug-bad-after-trial.md) | 0.6 | current |
| [Three ways in which a rollout could go wrong unattended](bug-rollouts-left-over.md) | 0.7 | current |
| [A laptop that the level had passed never heard of a later release](bug-two-releases-behind.md) | 0.6 | current |
| [A device that woke installed a release that had no votes](bug-withdrawn-release-after-sleep.md) | 0.6 | current |
