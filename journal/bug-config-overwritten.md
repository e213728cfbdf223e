Packages: console, api. Release: 0.4. Status: current.

# Set-up replaced another program's `config.json`

**Found by** a model tester of the commands, on real processes.

**How it showed.** `keyroute join --dir D` exited with 0, and the `config.json` that D had held was gone.

**Cause.** Set-up looked only for `device.key` before it wrote. `code.txt` and `s3-keys.json` were replaced in the same way.

**Fix.** `found start`, `join`, `recover` and `donate` refuse a directory that has a file of any name that they write, unless it also has settings as Keyroute writes them.

**Test.** `TestSetUpLeavesAnotherProgramsFilesAlone` in `internal/membership`.

**Cost.** None seen. `keyroute provision`, which is for tests, still replaces the settings in the directories that its plan names.
