# The page stored a mix of two versions of a file

**Found by** a model tester of the clients. A large file was saved again in place while it was being sent. The bucket got the old beginning and the new end, and the page said "1 file stored".

**Cause.** Chromium compares a file's date with the chosen one's only as it opens the file.

**Fix.** The page sends the last byte as a slice of its own, so the browser opens the file again. If that has changed, the request breaks off, nothing is stored, and the page names the file. Other browsers are untested.

**Test.** `TestAFileThatIsSavedAgainWhileItIsSentIsNotStored`.

**Cost.** None.
