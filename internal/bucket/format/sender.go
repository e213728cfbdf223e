package format

// Sender is what a record notes of the S3 request that has made it.
type Sender struct {
	_       struct{} `cbor:",toarray"`
	Signed  int64    // the Unix second in which it was sent, by its client's clock
	Gateway uint32   // random for each run of a gateway
	Address uint32   // a hash of the client's address, as a relay has given it; zero if there was no relay
}
