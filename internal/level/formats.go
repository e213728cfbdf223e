package level

// This is the one table of the formats that have changed. Every release opens the data of all earlier ones, so a row
// goes only with a migration. A field that an old release wrote is explained where it is declared.
//
//	Format                                 Written up to   Opened by
//
//	The index file, in its earlier forms   0.6             index/store/migrate, and index/store
//	Epochs without a start or its hash     0.4, 0.6        index/seat/encode.go, index/seat/start.go
//	Chains that a rescue has forced on     0.4             index/*/legacy_rescued.go
//	Records without a past                 0.4             index/record/past.go
//	Uploads completed by a plain write     0.5             object/legacy_ending.go
//	Chunks without signatures              0.4             object/legacy_unsigned.go, seal/content.go
//	Buckets missing from a member's list   0.4             object/rescue/legacy_unlisted.go
//	Restores that are unfinished           0.5             object/rescue/file.go
//	Blocks signed by a device alone        0.4             repair/legacy_blocks.go, block/upload.go
//	Parity across objects                  0.6             repair/spare/spare.go, which deletes it
//	Hosts' holdings as bare numbers        0.4             block/holder/holdings.go
//	Files of state without a checksum      0.3             safefile/checked.go
//	Votes signed with a member's key       early ones      roster/ledger/legacy_votes.go
//	The roster's notes of rescues          0.4             roster/ledger/legacy_rescues.go
//	The roster as one value                early ones      roster/logfile/logfile.go
//	Backups that were not verified         0.5             backup/catalogue.go, backup/prune.go
//	Thumbnails in a bucket of their own    0.6             files/legacy_thumbnails.go
//
// Three kinds of old program may still run beside this one:
//
//   - Laptops and devices of 0.6, below level Fourth. Each use of that constant guards something that they cannot read.
//   - A supervisor of 0.5 or 0.6, as an installed program is never replaced: launch/supervise.go, launch/legacy_crashes.go.
//     It reads config.json and backup.json, and refuses fields that it does not know.
//   - Laptops of 0.4 or earlier, which exchange no calls with it, and are only named: status/legacy_protocol.go.
