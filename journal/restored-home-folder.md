Packages: config. Release: 0.5. Status: current.

# A restored home folder must not replace the node

A member backed up their home folder, recovered on a new laptop, and restored over the new home. The backup held the old node's directory.
The restore replaced `s3-keys.json`, which cut it off with 97 of 153 files missing, and after a restart the new laptop was the revoked one.

The same fault has other forms. Last week's backup of the same laptop brings back a removed S3 key. It also shortens `roster.cbor` under a node that reads
its statements from that file, so that the node can never save again. `rclone sync` deletes what the backup lacks as well.

| Option | Why not |
|---|---|
| Print `--exclude`, or a `CACHEDIR.TAG` | Both need an option of the backup program, and do nothing for backups that exist. |
| A directory outside the home folder | An ordinary user has no lasting one. |
| A default directory with a unique name | It was the first plan. It ends only the first form, and only for new nodes in the default place. It also moves `config.json` and `control.json`, which scripts read. |
| Notice a replaced file and put it back | Every command would race the restore, and `restic restore --verify` would fail. A truncated roster cannot be put back from memory, which holds only its index. |
| Go by a file's time | Programs set it only after they have written the file. |
| **Never use a name twice** | Chosen. |

A restore writes files under the names that they had. So each node has a folder under `kept/`, and each change gives a file the next number. The roster is a log,
so it is renamed after each append, and not copied. The files of 0.4 stay where they were, as what the first start copies.

Two folders look alike in all that a backup can hold, so only the file system can say which was made here. `safefile.Birth`, which already told an old index from the
present one, does that. Where it cannot, the later folder counts.

Three files are read or edited by others, and stay in place. `s3-keys.json` carries an edition that a person's edit keeps and a backup lacks. A certificate that the node
made is put back at its start. `control.json` is written again. `config.json` has no such guard: people write it from nothing, so a restored one cannot be told from theirs.

With TLS on, `rclone sync` and `restic restore --verify` each brought a whole home back, and left the node as it was. `restic restore --delete` stalled, as it deletes its own cache.

Left open: a restore that deletes, while the node is stopped, removes the node. And a key that was removed by editing the file, not by `keyroute key remove`, can come back.
