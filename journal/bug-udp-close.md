Packages: mesh. Release: 0.4. Status: current.

# A second Close returned before the port was free

**Found by** a model reviewer of CI: `TestAPortOutlastsItsSocket` failed 29 runs of 1,500 on busy cores, with "address already in use".

**Cause.** Reader and writer both close a broken socket. The second call returned while the first was still closing it, and the port was reopened too early. A node recovered 50 ms later.

**Fix.** A mutex in `udp.Conn.Close`, which is the reviewer's trial patch. It costs nothing on the data path.

**Test.** The same one. [CI's repeats](ci-repeats.md) has the counts.
