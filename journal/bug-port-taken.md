Packages: autostart. Release: 0.4. Status: open.

# Another user of the device can take the S3 port while the node is stopped

**Fixed for clients that take `keyroute settings` from a node that 0.7 has set up, and for a service under systemd, from when that starts. Impossible over plain HTTP while nothing of its user's runs,** as before that at boot, or for a node that is started by hand. Not built for macOS or Windows.

**Found by** a model reviewer of the history. The manual admitted it.

**How it shows.** Another program listens on the port and reads an upload. It learns no secret key, as requests are only signed.

**Cause.** An S3 client sends its body before the server has proved anything, and any user may listen on a free port above 1023.

**Fix.** `keyroute service install` adds a second unit, whose process binds the port with `SO_REUSEPORT`. Linux then lets only the same user listen there. Clients [get 503](bug-upgrade-closes-port.md) while the node is stopped.
The node shares the port only if nothing answers on it, so a second node with the same setting still fails.

**Tests.** `TestAServicesS3PortCannotBeTaken` kills the node beside that process, and tries the port as the same user and as another. `TestUserServiceUnderSystemd` has `systemd-analyze` check the unit, which has not run under a real systemd.

**Cost.** One more idle process, which reads `config.json` every 10 s. It keeps the program's file busy, so `cp` cannot replace that. A service from an earlier release must be installed again.

**Rejected.** A socket unit. It listens, so a node that cannot start would leave clients to time out, which [the aws cli does not report](bug-silent-timeout.md). Any request would also start a node that was stopped on purpose.

**Why the rest cannot be fixed.** With no process, nothing can hold the port, so only the client can refuse, and TLS is the one way in which every S3 client does. `s3_tls` gives that.
As the only way in, it would stop every program that has the documented `http://` endpoint.

**So a new node serves both on one port,** by a connection's first byte. `keyroute settings` names the `https://` endpoint, so its clients refuse an impostor (`TestWhoeverTakesANewNodesS3PortReadsNoUpload`).
The aws cli, rclone, restic, duplicity and boto3 were run against such a node. A second port would have been one more address to hold and to explain.

**A node counts the accounts at each start.** Set-up alone did that at first, which left every node of 0.6 exposed, and any that got a second account later. Where there are several, it now serves only TLS, unless `s3_trusts_accounts` says otherwise (`TestNoPlainClientIsServedWhereOthersHaveAccounts`).
That protects no single request, but a client that is set to `http://` fails at once, and so does not stay that way. It breaks such clients on those machines, whose users gain from it. The rest is [a limit](../docs/limits.md#port-taken).

With one account, older nodes are left as they are, as their owners' scripts may pass the endpoint to programs that have no certificate. The cost of TLS on loopback was not measured. A link that the aws cli presigns now has that certificate, which a browser does not know.
