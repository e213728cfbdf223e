Packages: backup. Release: 0.5. Status: current.

# A backup that runs itself

The manual stopped at `restic init`, whose password the recovery phrase did not bring back. [docs/members/backup.md](../docs/members/backup.md) says what replaced that.

## One repository, or one for each device

| Option | Gains | Costs |
|---|---|---|
| One for the member | A new laptop uploads nothing twice. | Checking, tagging and pruning each need it alone, so a laptop that sleeps in a backup holds the others up. Two first backups at once can leave two keys, and neither opens it reliably. |
| **One for each device** | No locks between devices. A new, empty laptop cannot prune the lost one's backups. | It stores everything again, until the member deletes the old backups. |

Only the second was built.

## What counts as complete

restic exits with 0 for an empty mount point, and stores only the link if a folder is one. So the node looks at each folder itself.

Not pruning after a bad backup is not enough. After two weeks of partial backups and one good one, a plain `--keep-daily 14` would keep the partial ones, and drop the good ones before them.
So a backup is tagged once it is known to be complete, and the two kinds are counted apart. The tag comes afterwards, so that a crash errs towards "not complete".

The schedule is a function of the record and the time, with one rule: a step that has failed stays due. That alone keeps a prune from following a failed backup or a failed check.

The check first used restic's cache, to spare the line. It then passed with a pack that a test had spoilt. Without the cache it fetches every list of files, once a day.

## Reaching the gateway

restic gets a port of its own for each run, and a key that is only in memory. With the member's own endpoint, it would have depended on their certificate and on a key that they can remove.

The node first learnt of an outage from restic's "retrying after" lines. With every laptop paused for 85 s, none came, as its S3 library retries in silence. The node now watches its own answers.
