Packages: rpc, block. Release: 0.4. Status: current.

# Strangers swelled a host to gigabytes, and any reply could do the like

**Found by** model testers of the roster and of the network, and by a model reviewer.

**How it showed.** A 3 MB reply to `roster.list` held a charter of three million nulls, and three hosts went from 35 MB to 700 MB and more. A stranger's roster of 2.9 million unsigned motions took 2.5 GB to fold. A 7 MB reply to `index.get` decoded to 664 MB.

**Cause.** The decoder bounded each list, but not their sum, and one byte can stand for a structure of any size. A pull kept the charter that it was sent, and bounded the bytes of its motions but not their number.

**Fix.** Before a request or a reply is decoded, the codec walks it beside its Go type and reckons what it would allocate. It refuses more than 4 MiB and four times the length. Methods can bound their replies, and those of the roster, the blocks, presence and most of repair do. A pull keeps a charter only if the node needs it and its hash is right. A motion counts as 256 bytes at least, and its lists as they are in memory. A pull from a stranger may bring an eighth of what a member's may.

**Tests.** `TestNeitherRequestNorReplySwells`, `TestWhatSwellsIsNotDecoded`, `TestAStrangersRosterCannotFillMemory` and `TestAReplyOverItsMethodsLimitIsNotTakenIn`.

**Cost.** A large message is read twice. The index's methods state no limit, so a seat can still answer each call with 8 MiB, which decode to 36 MiB at most.
