Packages: page. Release: 0.5. Status: current.

# From an invitation to a restored file

A model that had read only the manual used the page in Chromium, against three founders' computers and laptops in one network namespace. It joined, voted, stored photos and a film, shared, undid,
backed up, recovered on a new computer, restored a file and then everything, and donated a laptop. Then it tried to break those.

## Where it stalled

| Where | Now |
|---|---|
| After a restart, backups and the page needed a terminal. | *Start it by itself* installs the service, and a menu entry for the page. |
| Staying awake had only a command. | The laptop's page offers it, and asks the desktop for the password. |
| A first donor was told to have three members run a command, and had to find an invitation on another screen. | The dialog has the invitation, and names the button that those members use. |
| After a recovery, Files showed no sign of the backups. | It links to them. |
| `keyroute invite` named only `keyroute join`. "Come back later" did not say how. | Both name `keyroute open`. |
| The second click of a double click fell on the next screen. | It opens nothing. |
| restic must be installed, and Debian 12's 0.14 is too old. | **Still so.** Both messages say what to do, but that takes a terminal. |

## Wrong answers

| Case | Was | Now |
|---|---|---|
| `Pictures` in the chosen folder is a link to another disk | Only the link was stored, and the backup counted as complete. | Not complete, until it is added or left out |
| A chosen folder has a `CACHEDIR.TAG` | Complete, with only that file | Not complete |
| Every check fails, as when a pack is gone | Each new backup was complete, and no notice came. | A notice, once the check is two days late |
| A chosen folder lies in one that is left out | "Has no files" | Says why |
| One file whose name is not UTF-8 is restored | "That backup has no" such file | Says to restore its folder, which works |
| Such a name is sent to the page's upload route | Stored and listed, but "no longer there" | Refused, as by S3 |
| A guest's name with U+202E | A program could look like a photo. | The character shows. |

## Choices

- **Links.** To follow them all could back up a whole disk unasked. To report them all would keep a programmer's backup from ever being complete, and so from being pruned. Only visible ones directly in a chosen folder count.
- **The service is enabled, and not started.** A hand-over would end the page that asked for it. So until the next restart, nothing restarts a node that crashes.
  Windows gets a shortcut, as its service needs an administrator and may open only the node's directory.
- **Phones** are stored in `kept/`. In a plain file, a restored home folder would bring a revoked one back. The cost is that a stolen token now lasts until it is revoked.
- **Thumbnails** are swept. To delete each with its photo would miss S3 clients, guests, replacements and undo.

## What held

- A node killed halfway through 150 MB backed up whole after its start. An interrupted restore went on, and gave the same bytes. A restore into an existing folder was refused.
- With three of four laptops away a backup failed and said so, and the next was complete. Pruning left the last three and the first, and raised no alarm. The lost computer's backup restored after its revocation.
- A guest's nine hostile names and files ran nothing, among them a PNG of 900 megapixels. A page on another port could read, embed and stop nothing. The open routes refused bad passes, links and paths.
- An upload that broke off left the old file. An undo beside a writer named what it left alone, and a second finished it.
- A killed laptop was named by `notices` and `doctor`, and the command that they gave worked. A quota voted below the use gave 507 and was listed as a need. `usage` matched the files.
- Variants of an invitation, a phrase and `config.json` that were refused named their cause.

## Failed runs and wrong guesses

- The folder of 100,000 photos timed out after nine minutes, with the machine's load over 200. One of 20,000 took five minutes in all, and showed its first screen in 0.13 s, with frames of 17 ms. So the first was probably still being filled.
- The first test of the shortcuts used a demo's node, which had the real home folder, and wrote there. That also showed that a second node could take the first one's shortcut, which is now refused.
- A killed node's restic was expected to live on and hold its lock. It was gone within five seconds.

Not tried: a real sleep, phone, desktop, systemd or polkit, a second local user, an interrupted rename, and any system but Linux.

## A second walk, for the manual

Another model founded a cooperative of three homes by commands, in one network namespace. It joined, donated, backed up, shared, undid, recovered and retired a laptop, and looked at 54 screens at both widths.
The four wrong answers above about links, cache tags, left-out folders and a restored name were tried again, and are right. The other three were not tried again.

| Found | Now |
|---|---|
| A donated laptop that waited for its keeper said that it "cannot reach the cooperative". `doctor` blamed sleeping laptops. | It says what it waits for. |
| `backup restore latest Documents/will.odt` said that the backup had no such file. | It asks for the whole path. To resolve the path here would be wrong on a new computer. |
| Five bytes showed as 0.005 kB. The advice to use `apt` gave Debian 12 a restic that is too old. | Mended |
| The lending switch and the double click had no test. | Both work, and have one. |
| Choosing a size to lend redraws Space and scrolls to its top, away from the answer. | **Still so** |
| While `retire` waits for seats, its progress ends in "context deadline exceeded". It did finish, after two interruptions. | **Still so** |
| A guest who may only read is offered Add, Rename and Delete. An upload is then refused, in plain words. | **Still so** |

- **100,000 empty photos** took seven minutes in all, so the earlier run was probably still filling. The first screen came after 0.27 s, and the whole list after 2.9 s.
  Frames took 17 ms at the median, 33 at the 95th percentile and 50 at worst. That is one run, on two cores that nine other nodes shared.
- **`config.json`**, with the settings that 0.5 adds: of 46 variants, 24 read the same, 14 were refused with their cause, and 8 changed the name on purpose. Eleven slips in those settings were refused with their cause.
- **Recipes.** `rclone mount --daemon` fails with no cause if `fusermount3` is missing. A file that was saved just before unmounting was stored only at the next mount. The recipe names the package, and warns of that.
  conda-forge had no kopia here, and its DuckDB refused its own S3 extension as unsigned, so neither has a recipe.
- **Pictures** come from `go test ./e2e/page -run Pictures -pictures`, which takes the manual's steps. Stronger compression left them at up to 78 kB, and 256 colours brought them under 34.
