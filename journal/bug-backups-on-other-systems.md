Packages: backup. Release: 0.7. Status: current.

# What backups and the service assumed wrongly of other systems

A model found these by reading other projects' sources and reports. **Only the first two were run.** Nothing has run on macOS or Windows, or under a real systemd.

| Fault | Fix | Cost | Test |
|---|---|---|---|
| restic 0.16 was accepted, and failed three of our tests. | Each run needs 0.18 or later. The package's tests pass with 0.18.0, 0.18.1 and 0.20.0, once a plan allowed for 0.18.0's crash at a lost folder. 0.17 was not tried. | Ubuntu 24.04 needs restic from restic.net. | `TestAResticThatIsTooOldIsNeverRun` |
| A deleted `s3-keys.json` was not put back on exFAT, which has no hard links. | A rename that replaces nothing. Where the disk has neither, it looks first. | There, a file that is made between two system calls is replaced. | `TestCreateReplacesNothingWithOrWithoutHardLinks` |
| systemd stops the node if the kernel kills restic for memory. | `OOMPolicy=continue` | The service must be installed again. | `TestAServiceOutlivesAResticThatIsKilledForMemory` reads the unit. |
| Go takes a junction for a folder, and restic for a link. Documents has hidden ones. | `winsymlink=0`, as restic has. The flag "hidden" counts like a dot. | None | None |
| On Windows, a drive never counted as a disk that can be swapped. | Its top is a mount. | None | None |
| The Windows service cannot read the member's folders, nor a service on macOS Documents. | The error gives the command, or the setting. | A step by hand. To grant the whole profile would give up what the service's own account protects. | `TestAFolderThatTheSystemGuardsComesWithAdvice` reads the words. |
