Packages: block. Release: 0.4. Status: current.

# Two tests of the block store failed under Wine

**Fixed in the tests; neither showed a fault of the product.** **Found by** a model developer, who ran the store's tests in a Windows build.

| Test | Cause | Change |
|---|---|---|
| `TestAnUnpluggedDiskIsSickUntilItIsBack` | It removes a stand-in for a mount point on the very tick on which the disk's proof reads it. Wine's trace shows the two opens collide. The product never removes that directory. | It lets the proof end first. Before, about 70 runs of 100 failed; after, none of 100. |
| `TestFailedWriteLeavesNothingAndStopsOffers` | It links a catalogue to `/dev/full`. Wine shows that device, and reports success for the link, but the write then passes. Windows has no such device, so the test would skip there. | It skips in every Windows build. |

**By reading.** Windows also refuses to replace or delete a block that is being read. The store tries again for two seconds, and a deletion that fails leaves the block for the next pass.

**Untested.** A full disk on Windows.
