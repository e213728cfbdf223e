# A renaming deleted files whose copies had gone

**Found** by a model tester of the clients and the page. A lid closed while a folder was being renamed, which left some files under both names. On another device the member deleted the duplicates. The first device woke, and deleted the originals.

**Cause.** Each original was deleted on the strength of a copy that had been made earlier, and nothing looked at the copy again.

**Fix.** The delete's condition looks for the copy, once its stamp is reserved. That alone leaves a window, as no write can depend on two keys. So the copy is also looked for after every delete that may have been sent, even a failed one. If it has gone, the original is stored again.
That second look outlasts Stop and a sleep. If it cannot be made for five minutes, the renaming fails and names the file.

**What is left.** If the copy goes in that window, and the node then dies before its second look, the file is only in the history. Closing that takes a transaction over two keys, which the index does not have.

**Cost.** Two more reads of the index for each file.

**Test.** `TestARenamedFileStaysIfItsDuplicateIsDeletedMeanwhile`.
