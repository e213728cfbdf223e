Packages: mesh. Release: 0.4. Status: current.

# A power cut emptied peers.json, and the device was lost to the mesh

**Found by** a model tester of power cuts.

**How it showed.** On XFS, a cut 3 s after a rewrite left `peers.json` with no bytes. A device that had met the cooperative by `connect` never found it again.

**Cause.** An unsynced file was renamed over the only record of the device's peers.

**Fix.** The file is synced first. A save that fails is tried again, and no longer taken for done.

**Test.** `TestAPeerCacheThatIsNotOnDiskReplacesNothing`.

**Cost.** One sync whenever the peers change, at most every 10 s.
