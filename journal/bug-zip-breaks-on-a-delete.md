Packages: files. Release: 0.6. Status: current.

# A folder's zip broke off if one of its files was deleted

**Found** by a model tester of the page's files.

**Cause.** A file that had been listed and was then gone counted as a failure. A folder that did not exist at all gave an empty zip.

**Fix.** The zip passes over such a file. A folder with nothing in it, not even its marker, gets 404.

**Cost.** None.

**Test.** `TestAZipPassesOverAFileThatIsDeletedMeanwhile`.
