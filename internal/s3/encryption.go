package s3

// Every object is encrypted with AES-256, under keys that its client never handles. S3 calls that AES256, and it too
// does so whether or not it is asked. Encryption under a key of the client's, or of a key service, would not be done.

import (
	"context"
	"encoding/xml"
	"net/http"
	"strings"

	"keyroute.example/keyroute/internal/s3/refusal"
)

const (
	encryptionHeader = "X-Amz-Server-Side-Encryption"
	ownEncryption    = "AES256"
)

var (
	encrypted    = []string{ownEncryption}
	errOtherKeys = refusal.NotImplemented.Because(
		"Keyroute encrypts every object with the member's own keys, and with no others: ask for AES256, or for nothing")
)

func checkEncryption(header http.Header, op *operation) error {
	method := header.Get(encryptionHeader)
	byService := strings.HasPrefix(method, "aws:")
	clientsKey := header.Get(encryptionHeader+"-Customer-Algorithm") != ""
	servicesKey := header.Get(encryptionHeader+"-Aws-Kms-Key-Id") != ""
	switch {
	case method != "" && !op.writes():
		return refusal.InvalidArgument.Because("x-amz-server-side-encryption is only for writes")
	case method != "" && clientsKey, servicesKey && !byService:
		return refusal.InvalidArgument.Because("the x-amz-server-side-encryption headers contradict each other")
	case clientsKey, byService:
		return errOtherKeys
	case method != "" && method != ownEncryption:
		return refusal.InvalidArgument.Because("x-amz-server-side-encryption names no known method")
	}
	return nil
}

func (r *request) sayEncrypted() { r.w.Header()[encryptionHeader] = encrypted }

func (r *request) getEncryption(ctx context.Context) error {
	const rule = "<Rule><ApplyServerSideEncryptionByDefault><SSEAlgorithm>" + ownEncryption +
		"</SSEAlgorithm></ApplyServerSideEncryptionByDefault><BucketKeyEnabled>false</BucketKeyEnabled></Rule>"
	return fixed("ServerSideEncryptionConfiguration", rule)(r, ctx)
}

// putEncryption accepts the one default that is so anyway.
func (r *request) putEncryption(ctx context.Context) error {
	var configuration struct {
		XMLName xml.Name `xml:"ServerSideEncryptionConfiguration"`
		Methods []string `xml:"Rule>ApplyServerSideEncryptionByDefault>SSEAlgorithm"`
		Key     string   `xml:"Rule>ApplyServerSideEncryptionByDefault>KMSMasterKeyID"`
	}
	if err := r.decodeDocument(&configuration, true); err != nil {
		return err
	}
	if len(configuration.Methods) != 1 {
		return refusal.MalformedXML.Because("a bucket's encryption has one rule, with an SSEAlgorithm")
	}
	if configuration.Methods[0] != ownEncryption || configuration.Key != "" {
		return errOtherKeys
	}
	return r.bare(http.StatusOK, r.statTarget(ctx))
}
