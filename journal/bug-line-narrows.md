Packages: mesh. Release: 0.4. Status: current.

# A line that narrowed failed large requests for ten minutes

**Found by** a model tester of home networks.

**How it showed.** A line began to drop large packets silently, and kept its address. Every PUT and GET of 150 kB through that gateway failed for nine minutes.

**Cause.** A node tested its line every ten minutes, and when it moved or woke. Small packets still got through, so nothing else raised a doubt.

**Fix.** While a node sends anything but the mesh's own upkeep, it sends one probe of its present limit every 15 s. If five in a row are lost while smaller ones arrive, it lowers the limit, and its next packet to each peer says so.
As probes can be lost by chance, it tries the larger sizes once more 15 s later.

**Not taken.** A test when trains of packets are lost: in a download only the far end sees that, and it cannot tell whose line is at fault.

**Test.** `TestALineThatNarrowsInUseCarriesBulkDataAgain`, for uploads and downloads, and for either end's line.

**Cost.** About 100 bytes a second while a node is in use. Large packets are still lost for up to 20 s, which is within a request's 45.
