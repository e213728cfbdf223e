Packages: files. Release: 0.6. Status: current.

# A zip ended as if whole, without files that were renamed meanwhile

**Found** by a model tester of the fixes. A subfolder was renamed during the download, and the zip had 6 files of 60.

**Cause.** Since the fix of [zip-breaks-on-a-delete](bug-zip-breaks-on-a-delete.md), a listed file that had gone was taken for deleted.

**Fix.** The zip lists the folder again, and adds what it lacks. It ends once a listing shows nothing new, or fits one page and has all been added. It breaks off if the folder has gone, or after eight listings.
A listing is no snapshot, so a file that is renamed anew during each one could still be missed.

**Cost.** At least one more listing. A renamed file may be in the zip under both names. The zip of a folder of 1,000 files or more breaks off if new ones keep coming.

**Test.** `TestAZipHasFilesThatAreRenamedMeanwhileOrBreaksOff`.
