Packages: page. Release: 0.7. Status: current.

# A second party tries the page, renamings and owners who go

The machine was overloaded throughout, so nothing here was timed. Each of the four tests below failed before its fix.

## What broke

**The node stored its own keys.** Only its directory itself was refused. On three homes of real processes, the owner's token listed `kept/`, by name and through a link, and another node's directory. It read and stored `s3-keys.json` and `control.json`. A member who adds such a folder to a shared bucket gives their keys away.
Listing, reading and storing now resolve links, and refuse all that lies in any node's directory. The same run then stored nothing. That costs a look at each folder above a file. Other files that share a node's directory must be added as files.
`TestNothingInANodesDirectoryIsListedReadOrStored`

**A renaming brought a deleted file back under its new name.** The renamer read the file, another device deleted it, and the copy was made all the same. A closed lid would make that gap hours long, for up to 64 files.
The copy's condition now reads the original again, which costs one read. A delete between that read and the copy still overlaps the renaming, and counts as coming after it. The seats' two minutes for a reservation bound that gap.
To delete the copy once the original is found gone would be wrong, as a second renamer may have deleted the original.
`TestAFileThatIsDeletedOrEditedBeforeItIsCopiedDoesNotReturnUnderTheNewName`

**A bucket without an owner could name another bucket's uploads.** Seats then left those out, so they took no quota, and by reading would lose their spare copies and parity. It takes an altered program, and a bucket in the same partition.
A seat now leaves an upload out only if such buckets account for every record that names it. It remembers 16 bytes for each time that one is named, where it had 8 for each upload, as the start of an ID can be copied too.
`TestAnUploadThatALiveBucketNamesTooStaysNamedWhenAnOwnerGoes`

**A forged mark that named a delete marker had it stored again.** A marker carries no mark on, so by reading, two that name each other would keep a delete going round until its time ran out. Such marks are now ignored.
`TestAForgedRenamingOfADeleteMarkerIsIgnored`

## What held

| Tried | Result |
|---|---|
| A token for files, as a phone has, at the four routes under `/v1/disk` | 401 at each, on real processes |
| An owner leaves, among five homes | After 75 s the guest read, was told, and stored five of five uploads. One run, before the fixes above. |
| An owner stays away, and a guest changes keys | Another guest's write got 503, and `status` said why. One run. |
| The guests' 13 weeks taken out of the seats | Both older tests in `object/ownerless_test.go` failed. |
| Whether a bucket without an owner is still repaired | By reading, repair and collection of its three copies do not ask the changed question. |
| Whether "I meant that" hides later deletes | By reading, it covers one author's only until the last that was seen. |
| `e2e/testdata/against_minio.py`, against MinIO 2025-01-20 | It showed all four [faults of other programs](../docs/limits.md#faults-of-other-programs). The cli exited with 0 and stored nothing. s3cmd, s3fs and s5cmd destroyed files. An unmarked retry got 412. A crowded cli stored none of 20 files. |

No way was found to break the reasons for those four limits. The manual's other faults of clients rest on the argument alone.

## Left as it is

These were only read.

- Whoever can write in an added folder can swap a subfolder for a link while it is walked, and so have others of the member's files stored. The check for a node's directory and the opening are two steps too. A hard link to a node's file is not recognised.
- A file that is saved, and saved back, at just the same places in both readings passes as unchanged.
- A member sees both names, the renamer's delete then takes effect, and the member deletes the copy. The file is then only in the history.

Renamings in locked or suspended buckets were not tried.
