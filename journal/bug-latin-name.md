Packages: s3. Release: 0.4. Status: current.

# A name that is not UTF-8 spoilt its folder's listing

**Found** by a model tester of the clients. s3fs stored `caf\xe9.txt`. Listings were then not well formed, and aws and rclone could neither fetch nor delete the file.

**Cause.** Only a key's length was checked. S3 refuses such keys, so clients are not built to see one.

**Fix.** PutObject, CopyObject and CreateMultipartUpload answer 400. A key that is stored already can be listed with `encoding-type=url`, and read, copied and deleted by its percent-encoded bytes.

**Test.** `TestAKeyThatIsNotUTF8IsRefusedButOneThatIsStoredCanBeFetchedAndDeleted`.

**Cost.** Such a file must be renamed to be backed up, or s3fs given `-o use_wtf8`.

**Not done.** A stored key still spoils a listing that is not encoded. XML cannot spell it, and to leave it out or alter it would be a wrong answer.
