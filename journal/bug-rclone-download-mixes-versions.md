Packages: console. Release: 0.6. Status: current.

# rclone joined two versions of a large file

**Fixed in part, in the function of `keyroute settings`. Found** by a model tester of the clients. `rclone copy` fetched a file of 400 MiB while it was replaced by one of the same size. It exited with 0, the copy had parts of both, and neither advised sync mended it.

**Cause.** rclone fetches a file of over 256 MiB in ranges with no `If-Match`, and has no MD5 for an object that another program stored in parts. Each answer of the gateway was right. Our settings even asked for two streams.

**Fix.** The function asks for one stream whenever a command names `keyroute:`. One GET is of one version.

**Cost.** A single large download has one connection. That was not timed.

**What is left** is part of `clients-own-faults`: rclone that is run without the function still asks for ranges. So it does when a stream breaks: a second model tester cut one while the object was replaced, and got both versions with exit 0, with the function too. That case has only the tester's script.

**Test.** `TestRcloneFetchesAFileFromTheGatewayInOneStream` checks the setting. Only the tester's script runs the real client.
