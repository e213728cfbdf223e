Packages: console. Release: 0.6. Status: current.

# `settings --key ""` printed the key to every bucket

**Found by** a model tester of the clients.

**How it showed.** A script's variable was not set, and an application got the member's own key. With `--dir` before `settings`, the `eval` succeeded and left another account in force.

**Cause.** No command could tell an empty value from one that was left out. The same slip would have had `backup add` choose the current folder, or `rescue restore` take all buckets.

**Fix.** One check refuses any empty argument, of any command. Only those meant for a notice's program pass. The commands that fail an `eval` are printed wherever `settings` stands on the line.

**Tests.** `TestAnEmptyValueIsNotTakenForOneThatIsLeftOut`.

**Cost.** A script that passes an empty value for a default must leave it out.
