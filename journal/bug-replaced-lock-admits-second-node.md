Packages: config. Release: 0.6. Status: current.

# A restore that replaced `lock` let a second node in

**Found by** a model reviewer of the design.

**How it showed.** In a unit test, a second node took a directory once its `lock` had been deleted.

**Cause.** A lock belongs to a file, and not to its name.

**Fix.** A node also locks its directory, on file systems that allow that.

**Tests.** `TestARestoreThatReplacesTheLockLetsNoSecondNodeIn`.

**Cost.** None.
