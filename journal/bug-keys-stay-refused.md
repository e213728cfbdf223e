Packages: s3, config. Release: 0.4. Status: current.

# After one failed read of `s3-keys.json`, every request got 403

**Found by** a model tester of the network, on real processes.

**How it showed.** A gateway ran out of file descriptors at its first request. From then on it answered `InvalidAccessKeyId` to the right key, until it was restarted.

**Cause.** The failure was remembered as "no keys", under the file's size and time.

**Fix.** Only a file that was read is remembered. While it cannot be read, requests get 503, which clients retry. A malformed file still refuses every key.

**Tests.** `TestAFailedReadOfTheKeysIsNoRefusalAndIsTriedAgain` in `internal/config`, and `TestKeysThatCannotBeReadAreAnOutage` in `internal/s3`.

**Cost.** None seen.
