Packages: console, api. Release: 0.4. Status: current.

# A removed S3 key went on working if another `key` command ran beside it

**Found by** two model testers, of members and keys and of the commands, on real processes.

**How it showed.** `keyroute key remove old & keyroute key add new` both exited with 0. In about one round of four, the old key still read, or the new one never worked.

**Cause.** Each command read `s3-keys.json`, changed it and wrote it back, with no lock. `keyroute host` and `keyroute join` did the same to `config.json`.

**Fix.** All of them hold the directory's `edit.lock` from the read to the rename.

**Test.** `TestCommandsAtOnceAllTakeEffect` in `internal/membership`.

**Cost.** None seen.
