Packages: s3. Release: 0.6. Status: current.

# A removed S3 key could still overwrite files

**Found** by a model tester of the clients. An application began a PUT and sent its body slowly. The member removed the key and put the file right. The PUT then ended, got 200, and replaced the file again. Downloads went on too.

**Cause.** The key was looked up once, when the request's head arrived. A write takes its stamp when its body ends.

**Fix.** The key is looked up again after each reservation of a stamp, in the place where the gateway asks [whether the client still waits](bug-cut-off-client.md), and before each piece of a download. A new secret or other limits count as a removal.
A write that passed the check just before the removal may still land, but its stamp is below that of every write made afterwards.

Such a request gets 503, and its repeat 403. A 403 at once would promise that it had had no effect, which is untrue of a batch delete that is half done.

**Cost.** One more `stat` of the keys' file for each stamp and each piece.

**Tests.** `TestAWriteUnderWayEndsWithItsKey` and `TestADownloadBreaksOffWhenItsKeyIsRemoved`.
