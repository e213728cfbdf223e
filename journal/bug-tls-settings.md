Packages: gateway. Release: 0.4. Status: current.

# With S3 on all addresses, `keyroute settings` printed an endpoint that no client accepted

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** With `"s3": ":7476"` and `s3_tls`, `settings` printed `https://[::]:7476`, which the node's own certificate does not cover. Every client on the device failed.

**Cause.** The endpoint was the listener's address as it stood.

**Fix.** For a listener on all addresses it is 127.0.0.1.

**Test.** `TestTheEndpointOfEveryAddressIsOneThatTheCertificateCovers` in `internal/gateway`.

**Cost.** None.

**Not covered.** A listener on one address that is not loopback needs the member's own certificate, as the manual says.
