Packages: s3. Release: 0.1. Status: current.

# The S3 front end: what is written by hand, and what is refused

**Problem.** The gateway holds people's only backup, so the front end's worst failure is to answer 200 for something
other than what was asked. The design had already ruled out two S3 server libraries for that. What remained to decide
was how much of a handler on `net/http` could come from libraries, and what to do with requests it does not know.

## Signatures and XML

`go test -run '^$' -bench . -cpu 1 ./internal/s3`, on one core of an AMD EPYC:

| Work | By hand | With the library |
|---|---|---|
| A HEAD | 4.3 µs for the whole handler | 6.1 µs for the AWS SDK's signer alone |
| A listing of 1,000 keys | 101 µs for the whole handler | 931 µs for `encoding/xml` alone |

Speed decided neither: at the evening peak's 1,500 requests a second both differences are a few hundredths of a core.

- The SDK only signs. Verifying with it means rebuilding a request with just the signed headers and signing that, and
  it does nothing for chunk and trailer signatures, which need the signing key anyway. Writing the verifier leaves the
  SDK free to be the independent party in the tests.
- `encoding/xml` replaces control characters and invalid UTF-8 with U+FFFD. A listing would then name an object that
  does not exist, and a sync tool would act on that. Requests are still parsed with it.

## Allow-lists

The usual router picks an operation by method and a few parameters, and ignores the rest. Then `PUT /b/k?retention`
overwrites the object with an XML document, and `x-amz-write-offset-bytes` turns an append into a replacement. Here a
row of the routing table matches only if it knows every parameter, and an unknown `x-amz-` header is a 501. The price is
that a harmless new header from a future SDK needs a line in the table.

That price came due on the first run. Six of the seven clients passed, but aws cli 2.36 sends
`x-amz-object-annotation-directive` with every copy, which I had never heard of, and got 501. Such directives only say
whether to carry over something that no object here has, so they are now accepted as a class.

## Small decisions, each from how a client behaves

- A refused body is read to its end, for up to 3 s. Clients that send first and read afterwards otherwise report a
  broken pipe, and the message that names the cause is lost. I first exempted `Expect: 100-continue`, thinking that such
  a client sends nothing until told to. It waits only a second, so a refusal that takes ten met a body in full flow, and
  on two cores the Go SDK saw the reset before the 503. Now the answer goes first, and the body is drained after it.
- The receive buffer is fixed at 256 KiB. A client's time-out starts when its last byte is accepted, and whatever the
  kernel has buffered by then still has to cross the uplink.
- A batch delete fails as a whole, since a status is harder to overlook than an error inside a 200.
- A checksum mismatch is returned with no bytes: `io.ReadFull` drops an error that arrives with the last bytes it wanted.
