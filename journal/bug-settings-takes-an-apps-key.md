Packages: console. Release: 0.6. Status: current.

# `keyroute settings` printed an application's key

**Found by** a model tester of the clients.

**How it showed.** A member replaced their own key. Plain `settings` then gave a key to one bucket, and `rclone sync` deleted its local copies of all others.

**Cause.** With no name, it took the first key, whatever that opened.

**Fix.** It takes only a key that reads and writes every bucket: `default` if that does, and otherwise the first. With none it fails.

**Tests.** `TestPlainSettingsOpenEveryBucketOrFail`.

**Cost.** On a device with only limited keys, `settings` needs `--key`.
