Packages: config. Release: 0.5. Status: current.

# Upgrades, home restores, settings and full disks, tried as a member

Everything ran on real processes on loopback: three homes, founded by the manual's commands.

## What broke

| Seen | Cause | Now |
|---|---|---|
| After `cp -a` of another device's home folder, a found bucket gave the wrong answer for 290 of 300 keys. `rescue read` then panicked, and a file that was cut short ended the node with SIGBUS. | Files in `found/` had the same names on every device and at every time. | They are named by the device, and numbered as in `kept/`. A fault in a mapped file is an error. |
| A restore that deletes, and a clean stop within two seconds, left the backup's identity. | The node wrote its keys again only on a timer. | It also does as it stops. |
| With `RCLONE_S3_ENDPOINT` set, `rclone copy FILE keyroute:` went to that server. | A variable for the backend outranks one for a remote. We had expected the reverse. | The remote is then an alias of a connection string. |
| With `RCLONE_HTTP_PROXY` set, a remote that wraps ours went through the proxy. | The function looked for `keyroute:` in its arguments. | The same alias. |
| `rclone copy FILE amazon:`, with `env_auth`, succeeded and wrote to Keyroute. | It read the variables that were meant for the aws cli. | The function gives it the member's own. |
| Under TLS, `aws --profile` lost its `ca_bundle`. | `AWS_CA_BUNDLE` outranks it. | Likewise. |

Two options lost. Unsetting `RCLONE_S3_ENDPOINT` would send the member's other remotes to Amazon. Taking `AWS_PROFILE` for another account would send
Keyroute's data there whenever a start-up file sets it after the `eval`, so it stays with the gateway.
The first fix for profiles dropped our certificates altogether, and `TestOtherAccountsWorkBesideTheSettings` failed. The fix changed, and the test did not.

## What held

- **Upgrade from 0.4**, with 14 kills of every node, from 20 ms to 0.6 s into its start. All 308 keys were right, and so were a share, a presigned link, an unfinished upload and a revocation.
  Undo brought 0.4's objects back, and a deleted bucket.
- **30 restores over a member's device**: cp, tar, rsync and restic, running and stopped, and the last two with `--delete` while running. The backups were from 0.4, from another device and its own.
- **16 restores over a laptop**, from its own 0.4 and 0.5 backups and another laptop's. With only it and a stale laptop on, listings got 503, and never an old answer.
- **ext4 disks of 70 to 90 MB**, filled by uploads and then to the last byte, also on the member's device and across restarts. Every read and delete worked.
- 82 variants of `config.json` and `s3-keys.json`, as editors save them. None was misread, and each refusal named its cause, but that an empty list of keys says only that there is no key.

## What remains

- A restore that deletes takes a stopped node away, and so does a crash within two seconds of one. For those seconds commands see the backup's identity, and after any restore they may say that the node is not running.
- `config.json` comes back from the backup, with the old device's `name` and `s3_tls`.
- On disks that were full to the last byte at the upgrade, reads worked and deletes got 507 until space was freed. The keys move to `kept/` only at the next start with room.
- PowerShell, and programs that start rclone themselves, pass the functions by. There a remote with `env_auth` still reaches the gateway.
