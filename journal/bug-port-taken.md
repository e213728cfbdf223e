# Another user of the device can take the S3 port while the node is stopped

**Found by** a model reviewer of the history. The manual admitted it. **Open with the default settings, as plain HTTP cannot close it.**

**How it shows.** In `TestWhoeverTakesTheS3PortReadsNoUpload`, which is expected to fail, another program listens on the port and reads an upload. It learns no secret key, as requests are only signed.

**Cause.** An S3 client sends its body before the server has proved anything. A stopped node can do nothing about that, and any user may listen on a port above 1023.

**What was weighed.** Only the client can refuse, and TLS is the one way in which every S3 client does. `s3_tls` gives that. As the default it would stop every program that has the documented `http://` endpoint, and each would need the certificate.
That was judged to cost more backups than it guards, on devices that mostly have one user. Having the service manager hold the port covers only a node that runs as a service, and only while its user's manager runs.
