Packages: block. Release: 0.4. Status: current.

# A test counted the tail of a download as a preview's bytes

**Found by** a model reviewer of CI: `TestALongDownloadUsesRelayedHoldersToo` failed 10 runs of 695.

**Cause.** The test's. It took the lines for idle as soon as the download ended.

**Fix.** The assertion has a test of its own, `TestPreviewsSpareRelayedHolders`, with idle lines and ten previews. It is the reviewer's trial patch. They found it
stricter: with the relay's price at zero it failed 20 of 20, and the old one 6 of 12. They also tried counting only the preview's pulls, which still failed, and a rest, which made the test blind.

**Cost.** None. [CI's repeats](ci-repeats.md) has the counts.
