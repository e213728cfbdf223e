Packages: files, backup. Release: 0.6. Status: current.

# After an outage, the page took its own upload for another file

**Fixed. Found** by a model tester of the page. All laptops slept for 20 s while 60 files were stored, and the page said that one was already in the folder.

**Cause.** The first try got 503 but took effect. The page's next try has no mark by which the node could tell that write from a rival's.

**Fix.** A file that is there with the upload's very contents is no clash, whoever stored it. The node must read a refused body anyway, as a browser takes no answer before that. So it works out the ETag that the upload would have had, and compares.

**Rejected, by reading.** One ID for all tries, as the SDKs send. A file of over 1 GiB goes in parts, and each try would be a new upload that the ID does not cover. Each try would also send all its blocks again. Equal contents need no memory, and also let a member add a folder again after a reload.

**Cost.** An MD5 of each upload. If somebody deletes the file between two tries, the second stores it again. The member has not yet been told that it is stored.

**Tests.** `TestAnUploadWhoseAnswerWasLostIsNoClash`, `TestATryAfterOneThatWasStoredIsNoClashAndNoWrite`.
