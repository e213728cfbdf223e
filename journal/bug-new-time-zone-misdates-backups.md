Packages: backup. Release: 0.6. Status: current.

# After a change of time zone, `restore latest` gave an older backup

**Found by** a model tester of the operator's tools.

**How it showed.** A laptop moved from New York to Berlin while its node ran. Later backups were dated six hours early.

**Cause.** The node wrote the time in the zone that it had started in, and restic read it in the new one.

**Fix.** Both use UTC. On Windows restic cannot be told to, so the date stays wrong until a restart, but [the order holds](bug-pruning-trusts-tags-and-dates.md).

**Tests.** `TestANewTimeZoneMisdatesNoBackup`.

**Cost.** Pruning counts days by UTC.
