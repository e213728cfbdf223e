Packages: s3. Release: 0.5. Status: current.

# Forms, options, and what fails in ceph/s3-tests

Release 0.4 passed 243 of the 791 tests that run in `test_s3.py` and `test_headers.py` of ceph/s3-tests 5b39871. MinIO 2025-01-20 passed 350, and SeaweedFS 4.18 passed 384.
Keyroute now passes **435**, among them all 243. It ran as a demo of three homes on loopback, with boto3 1.43.107, a time-out of 60 s, `lc_debug_interval = 1`,
and a key for another bucket in place of each further account. Nothing ran against Amazon. "The recordings" are Amazon's answers as localstack keeps them for its tests.

## Choices

| Question | Choice |
|---|---|
| A form does not give its file's length, and a button may follow the file. | A write takes a bound in place of a size. Spooling to disk would have needed room for 5 GiB, and working the length out from the body's would fail on the button. |
| SigV2 in headers | Taken. Links and forms needed the same code. Running boto3 showed that it signs `/bucket/` and sends `/bucket`. |
| Encryption with a client's key | 501, though 53 tests want it. To check the key and not encrypt with it would be a lie. To encrypt with it, undo, restore and copies would have to move what they cannot open. |
| A key service | 501, for 43 tests. There is none. |
| Cheaper storage classes | Taken and ignored. Those that forbid reading get 501. |
| A CRC64NVME for an object that is sent with no checksum, as on Amazon | Not done. It would add about 40 bytes to such records, and each chunk is authenticated anyway. |
| Characters in tags | Any that XML can carry. Amazon refuses commas, which protects nothing here. |

A wrong guess: keeping each part's checksum was expected to pass three tests. The recordings show that Amazon gives none for a part of a `FULL_OBJECT` upload, which is what those tests make.

## The 356 failures

303 need what is not claimed: a second account, a policy or a public ACL (150), logging or another extension of Ceph's (57), a client's key (53) or a key service (43). The other 53:

| Tests | Number | Why |
|---|---|---|
| `lifecycle_expiration`, `lifecyclev2_expiration`, `lifecycle_expiration_newer_noncurrent`, `lifecycle_noncur_expiration`, `lifecycle_deletemarker_expiration` and `_with_days_tag`, `lifecycle_multipart_expiration`, `delete_marker_expiration` | 8 | They need a day that lasts a second. Package `sweep` tests the same actions with a false clock. |
| `lifecycle_expiration_tags1`, `_tags2`, `_versioned_tags2`, `_noncur_tags1`, `_size_gt`, `_size_lt` | 6 | Their filters have several conditions outside an `And`, which the recordings refuse. They need the short day too. |
| `lifecycle_transition_set_invalid_date` | 1 | Any transition gets 501, where it wants 400. |
| `get_` and `delete_bucket_encryption_s3` | 2 | They want a bucket with no default encryption. Every bucket here has one. |
| `multipart_use_cksum_helper_crc32`, `_crc32c`, `_crc64nvme` | 3 | See the wrong guess above. |
| `multipart_use_cksum_helper_sha1`, `_sha256`, `get_multipart_checksum_object_attributes` | 3 | They want `-N` in GetObjectAttributes. The recordings have none. |
| `post_object_upload_checksum` | 1 | Its policy does not mention its checksum's field. Amazon's reference demands that of every field. |
| `delete_marker_nonversioned` | 1 | It wants `x-amz-delete-marker: false`, which Amazon does not send. |
| `delete_object_if_match`, `delete_object_current_if_match`, `delete_objects_current_if_match` | 3 | `If-Match` with no object gets `NoSuchKey`. The suite marks them as failing on Amazon. |
| `multipart_get_part`, `multipart_single_get_part`, `non_multipart_get_part`, `multipart_copy_invalid_range` | 4 | They want other errors than the recordings have. |
| `object_write_with_chunked_transfer_encoding`, `multipart_resend_first_finishes_last`, `object_` and `bucket_create_bad_expect_mismatch` | 4 | A PUT with no length, a part that is listed twice and an unknown `Expect` are refused by choice. |
| `bucket_list_prefix_unreadable`, `object_raw_put_authenticated_expired` | 2 | A prefix is escaped as asked, and a link with a negative life gets 400. Amazon's answers are not known. |
| Six of SigV2's and seven of SigV4's malformed headers, `object_set_get_unicode_metadata`, `object_read_unreadable` | 15 | The suite marks them as failing on Ceph itself. |

## Real clients

The aws cli uploaded with `--sse`, a class and SHA-256 parts, copied tags, and set rules and locks. s3cmd ran `expire`, `getlifecycle` and `info`, and uploaded with SigV2.
rclone ran `backend versioning`, `--s3-versions`, `cleanup-hidden` and `purge`, which a lock stopped. curl posted 20 MB with boto3's forms, in both versions of signature.
