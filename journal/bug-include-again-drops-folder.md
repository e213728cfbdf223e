Packages: backup. Release: 0.6. Status: current.

# "Include again" stopped backing up a folder

**Found by** a model tester of the members' page.

**How it showed.** A chosen folder was left out, and then included again. It was on neither list and in no later backup. Each was called complete.

**Cause.** Skipping a chosen folder took it off the list of folders, and taking the skip back did not return it.

**Fix.** A change that would make a folder both chosen and left out is refused, also when the skipped path lies above it. A skipped path in no chosen folder is shown as such, and the page does not offer to include it.

**Not taken.** Refusing to skip a path in no chosen folder. `add` begins a backup at once, so skipping first is how a member keeps something out of it.

**Tests.** `TestAFolderCannotBeBothChosenAndLeftOut`.

**Cost.** `backup skip` of a chosen folder fails where it worked. `backup remove` does what it did.
