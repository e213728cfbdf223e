// Package s3test checks a gateway from outside, over HTTP. The same cases run against the handler alone and
// against a cooperative of real processes.
package s3test

import (
	"net/url"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
)

// Run runs every case, one at a time. open gives each a gateway whose only bucket is "box", which is empty.
func Run(t *testing.T, open func(*testing.T) *Client) {
	for name, run := range map[string]func(*testing.T, *Client){
		"Buckets":                             buckets,
		"KeysAreOpaque":                       keysAreOpaque,
		"Listings":                            listings,
		"Ranges":                              ranges,
		"ConditionalReads":                    conditionalReads,
		"MetadataAndCopies":                   metadataAndCopies,
		"BatchDelete":                         batchDelete,
		"UnsupportedRequestsChangeNothing":    unsupportedRequestsChangeNothing,
		"DamagedBodyKeepsTheOldObject":        damagedBodyKeepsTheOldObject,
		"CutUploadKeepsTheOldObject":          cutUploadKeepsTheOldObject,
		"ExpectContinue":                      expectContinue,
		"RefusalReachesAClientThatSendsFirst": refusalReachesAClientThatSendsFirst,
		"UnsignedTrailer":                     unsignedTrailer,
		"BodyOfUnknownLength":                 bodyOfUnknownLength,
		"EveryChecksum":                       everyChecksum,
		"SignedChunksAndTrailers":             signedChunksAndTrailers,
		"Multipart":                           multipartUpload,
		"MultipartChecksums":                  multipartChecksums,
		"ListingAndAbortingUploads":           listingAndAbortingUploads,
		"SignatureCoversTheRequest":           signatureCoversTheRequest,
		"PlusInACopySourceIsASpace":           plusInACopySourceIsASpace,
		"CrossOriginRules":                    crossOriginRules,
		"UploadLinks":                         uploadLinks,
		"AnUnversionedPrivateBucket":          anUnversionedPrivateBucket,
		"DetailsOfTheReference":               detailsOfTheReference,
		"Forms":                               forms,
		"BucketTags":                          bucketTags,
		"ObjectTags":                          objectTags,
		"HarmlessOptions":                     harmlessOptions,
		"ChecksumsOfParts":                    checksumsOfParts,
		"PresignedURLs":                       presignedURLs,
	} {
		t.Run(name, func(t *testing.T) { run(t, open(t)) })
	}
}

// Wipe deletes every bucket, with its objects and uploads.
func (f *Client) Wipe() {
	unescape := func(key string) *string {
		key, err := url.QueryUnescape(key)
		Must(f, err)
		return &key
	}
	for _, bucket := range f.Do("GET", "/", "").Is(200).Fields("Name") {
		uploads := f.Do("GET", "/"+bucket+"?uploads", "").Is(200)
		for i, id := range uploads.Fields("UploadId") {
			f.Do("DELETE", "/"+bucket+"/"+uploads.Fields("Key")[i]+"?uploadId="+id, "").Is(204)
		}
		for _, key := range f.Do("GET", "/"+bucket+"?encoding-type=url", "").Is(200).Fields("Key") {
			_, err := f.SDK().DeleteObject(f.Context(), &sdk.DeleteObjectInput{Bucket: &bucket, Key: unescape(key)})
			Must(f, err)
		}
		f.Do("DELETE", "/"+bucket, "").Is(204)
	}
}
