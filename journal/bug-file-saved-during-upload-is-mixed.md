Packages: files, page. Release: 0.6. Status: current.

# The page stored a mix of two versions of a file

**Found by** a model tester of the clients. A large file was saved again in place while it was being sent. The bucket got the old beginning and the new end, and the page said "1 file stored".

**Cause.** Chromium compares a file's date with the chosen one's only as it opens the file. Firefox 153 never does.

**What failed.** The page first sent the last byte as a slice of its own, so that the browser would open the file again. That worked in Chromium. Firefox stored 3.9 MB of old bytes and 46 MB of new.
No script can see the change there either: a `File` keeps the size and the date that it had when it was chosen.
That has a second effect. If a file of 100,000 bytes is replaced by one of 200,000, its slices end at 100,000, and only its stream gives all. So a file that grew while it waited for its turn would be cut short.

**Fix.** Each file is read twice, which needs no help from the browser. The first reading is a stream, whose length must be the chosen size, and gives a digest. The second is the upload.
The node holds the last bytes back unless the digest matches. If both readings are equal, the file had those contents at a moment between them. The node reads a file of an added folder in the same way.

**Not tried.** A digest that follows the upload would need a second request to commit, and a place for blocks that wait for it.

**Tests.** `TestAFileThatIsSavedAgainWhileItIsSentIsNotStored` and `TestAFileThatGrowsWhileItWaitsIsNotCutShort`, in both browsers. `TestBytesThatDifferFromTheirDigestAreNotStored`, `TestAFileOnDiskThatIsSavedAgainIsNotStored`.

**Cost.** One more reading of each file, at each try, before its first byte is sent. The node hashes it with SHA-256, and once more with MD5. None of that was timed.

## Folders that change while they are added

Reading the fix found three more ways to store what the member had not chosen.

| Fault | Fix | Test |
|---|---|---|
| A subfolder is swapped for a link after its listing. | Only the member's own choice may lead through a link. After that, each step from the top of the disk is opened from the one before, and must be the folder that was checked. | `TestAFolderThatIsSwappedForALinkIsNotFollowed` |
| A hard link leads to a key. | A file with a second name is named and left out, as a symbolic link is. | `TestAHardLinkIsNotStored` |
| A file is saved and saved back during both readings. | A file that the node reads must keep its change time. | `TestAFileThatIsSavedAndSavedBackIsNotStored` |

| Considered | Why not |
|---|---|
| Remember each folder's inode | FAT disks, such as a camera's card, number their inodes anew under memory pressure. |
| One `os.Root` at the chosen folder | That folder can be swapped too, if it lies in one that others can write. |
| Refuse only hard links to the node's files | Any other secret would still be stored. |

**Cost.** About five system calls for each folder above a file, and one for each read. Every folder above must be readable. A file that has just been saved waits 20 ms, or 2 s on FAT.
A browser shows no change time, so [a limit](../docs/limits.md#saved-and-saved-back) stays there.
