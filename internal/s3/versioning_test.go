package s3

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/s3/s3test"
)

func versionOf(a s3test.Answer) string { return a.Header.Get("X-Amz-Version-Id") }

func versioning(status string) string {
	return "<VersioningConfiguration><Status>" + status + "</Status></VersioningConfiguration>"
}

func TestVersionsAndMarkersAreNamedAsOnS3(t *testing.T) {
	t.Parallel()
	f := setup(t)
	equal(t, "an id without versioning", versionOf(f.Do("PUT", "/box/k", "first").Is(200)), "")
	f.Do("PUT", "/box?versioning", versioning("Disabled")).Is(400, "MalformedXML")
	f.Do("PUT", "/box?versioning", versioning("Enabled")).Is(200)
	equal(t, "the status", f.Do("GET", "/box?versioning", "").Field("Status"), "Enabled")
	second := versionOf(f.Do("PUT", "/box/k", "second").Is(200))
	marker := versionOf(f.Do("DELETE", "/box/k", "").Is(204))

	hidden := f.Do("GET", "/box/k", "").Is(404, "NoSuchKey")
	equal(t, "the marker", hidden.Header.Get("X-Amz-Delete-Marker")+versionOf(hidden), "true"+marker)
	f.Do("GET", "/box/k?versionId="+marker, "").Is(405, "MethodNotAllowed")
	f.Do("PUT", "/box/k?tagging", s3test.Tagging("a", "1")).Is(405)
	f.Do("PUT", "/box/j", "", "X-Amz-Copy-Source", "box/k?versionId="+marker).Is(400, "InvalidRequest")
	f.Do("DELETE", "/box/k?versionId=1", "").Is(400, "InvalidArgument")
	f.Holds("/box/k?versionId="+second, "second")

	f.Do("PUT", "/box/k?tagging&versionId=null", s3test.Tagging("a", "1")).Is(200)
	restored := f.Do("PUT", "/box/k", "", "X-Amz-Copy-Source", "box/k?versionId=null").Is(200)
	equal(t, "the source", restored.Header.Get("X-Amz-Copy-Source-Version-Id"), "null")
	equal(t, "the copy's tags", f.Tags("/box/k?tagging"), "a=1")
	f.Holds("/box/k", "first")

	var listed []string
	input := &sdk.ListObjectVersionsInput{Bucket: aws.String("box"), MaxKeys: aws.Int32(1)}
	for pages := sdk.NewListObjectVersionsPaginator(f.SDK(), input); pages.HasMorePages(); {
		page, err := pages.NextPage(t.Context())
		must(t, err)
		for _, v := range page.Versions {
			listed = append(listed, fmt.Sprint(*v.VersionId, *v.IsLatest))
		}
		for _, m := range page.DeleteMarkers {
			listed = append(listed, *m.VersionId)
		}
	}
	want := []string{versionOf(restored) + "true", marker, second + "false", "nullfalse"}
	equal(t, "the listing", fmt.Sprint(listed), fmt.Sprint(want))
}

func TestChangingTagsChangesNothingElse(t *testing.T) {
	t.Parallel()
	a, b := twoDesks(t)
	a.expect(200, "PUT", "/box/k", "text", "X-Amz-Meta-By", "ann", "X-Amz-Tagging", "old=1")
	describe := func() string {
		w := a.expect(200, "GET", "/box/k", "")
		return fmt.Sprint(w.Body, w.Header()["ETag"], w.Header()["Last-Modified"], w.Header()["x-amz-meta-by"]) //nolint:staticcheck // as they are sent
	}
	before := describe()
	b.ahead.Store(int64(time.Hour))
	b.expect(200, "PUT", "/box/k?tagging", s3test.Tagging("new", "2"))
	equal(t, "the tag", field(a.expect(200, "GET", "/box/k?tagging", ""), "Key"), "new")
	b.expect(204, "DELETE", "/box/k?tagging", "")
	equal(t, "the tag", field(a.expect(200, "GET", "/box/k?tagging", ""), "Key"), "")
	equal(t, "the object", describe(), before)
	b.expect(404, "PUT", "/box/none?tagging", s3test.Tagging("new", "2"))
	b.expect(404, "GET", "/box/none", "")
}

func TestLocksReadBackAndRefuseOnlyTheirOwnVersions(t *testing.T) {
	t.Parallel()
	f := setup(t)
	until := time.Now().Add(time.Hour).UTC().Truncate(time.Second).Format(untilLayout)
	lock := []string{lockModeHeader, "GOVERNANCE", lockUntilHeader, until}
	f.Do("PUT", "/box/k", "text", lock...).Is(400, "InvalidRequest")
	f.Do("PUT", "/safe", "", "X-Amz-Bucket-Object-Lock-Enabled", "true").Is(200)
	f.Do("PUT", "/safe?versioning", versioning("Suspended")).Is(409, "InvalidBucketState")
	f.Do("PUT", "/safe/k", "text", lock[:2]...).Is(400, "InvalidArgument")
	f.Do("PUT", "/safe/k", "text", lock[2:]...).Is(400, "InvalidArgument")
	free := versionOf(f.Do("PUT", "/safe/k", "text").Is(200))

	upload := "/safe/k?uploadId=" + f.Do("POST", "/safe/k?uploads", "", lock...).Field("UploadId")
	f.Do("PUT", upload+"&partNumber=1", "text", lock...).Is(501)
	f.Do("PUT", upload+"&partNumber=1", "text").Is(200)
	batch := &types.Delete{Objects: []types.ObjectIdentifier{{Key: aws.String("k"), VersionId: &free}}}
	for _, made := range []s3test.Answer{
		f.Do("PUT", "/safe/k", "text", lock...),
		f.Do("PUT", "/safe/k", "", append(lock, "X-Amz-Copy-Source", "safe/k?versionId="+free)...),
		f.Do("POST", upload, onlyPart("text")),
	} {
		id := versionOf(made.Is(200))
		equal(t, "the date", f.Do("GET", "/safe/k?retention&versionId="+id, "").Field("RetainUntilDate"), until)
		equal(t, "the mode", f.Do("HEAD", "/safe/k?versionId="+id, "").Header.Get(lockModeHeader), "GOVERNANCE")
		f.Do("PUT", "/safe/k?retention&versionId="+id, "<Retention/>").Is(403, "AccessDenied")
		batch.Objects = append(batch.Objects, types.ObjectIdentifier{Key: aws.String("k"), VersionId: &id})
	}
	f.Do("PUT", "/safe/k?legal-hold", "<LegalHold><Status>ON</Status></LegalHold>").Is(200)
	equal(t, "the hold", f.Do("GET", "/safe/k?legal-hold", "").Field("Status"), "ON")
	for i, refusals := range []int{3, 1} {
		result, err := f.SDK().DeleteObjects(t.Context(), &sdk.DeleteObjectsInput{
			Bucket: aws.String("safe"), Delete: batch, BypassGovernanceRetention: aws.Bool(i == 1),
		})
		must(t, err)
		equal(t, "refusals", len(result.Errors), refusals)
		equal(t, "their code", *result.Errors[0].Code, "AccessDenied")
		equal(t, "versions left", len(f.Do("GET", "/safe?versions", "").Fields("VersionId")), refusals)
	}

	const rule = "<Rule><DefaultRetention><Mode>COMPLIANCE</Mode><Days>2</Days></DefaultRetention></Rule>"
	const locking = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>%s</ObjectLockConfiguration>"
	f.Do("PUT", "/safe?object-lock", fmt.Sprintf(locking, rule)).Is(200)
	f.Do("PUT", "/safe?object-lock", fmt.Sprintf(locking, strings.Replace(rule, "2", "0", 1))).Is(400)
	equal(t, "the default", strings.Contains(f.Do("GET", "/safe?object-lock", "").Body, rule), true)
}

const logRules = "<LifecycleConfiguration><Rule><ID>old \"logs\"</ID><Filter><Prefix>logs/</Prefix></Filter>" +
	"<Status>Enabled</Status><Expiration><Date>2200-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>"

func TestEveryDeviceAnnouncesNewRulesAtOnceAndThenReadsNoMoreForThat(t *testing.T) {
	t.Parallel()
	a, b := twoDesks(t)
	expiry := func(method, key string) string {
		return b.expect(200, method, "/box/"+key, "").Header().Get("X-Amz-Expiration")
	}
	var reads atomic.Int64 // of the policy
	b.beforeGet = func(index.Bucket) error { reads.Add(1); return nil }
	equal(t, "without rules", expiry("PUT", "logs/a"), "")
	a.expect(200, "PUT", "/box?lifecycle", logRules)
	a.expect(400, "PUT", "/box?lifecycle", strings.ReplaceAll(logRules, "Prefix", "Suffix"))
	equal(t, "the rules", field(b.expect(200, "GET", "/box?lifecycle", ""), "Prefix"), "logs/")
	reads.Store(0)
	for _, method := range []string{http.MethodHead, http.MethodGet, http.MethodPut} {
		equal(t, method, expiry(method, "logs/a"), `expiry-date="Wed, 01 Jan 2200 00:00:00 GMT", rule-id="old%20%22logs%22"`)
	}
	equal(t, "outside the prefix", expiry("PUT", "other"), "")
	equal(t, "reads of the policy", reads.Load(), 1)
	a.expect(204, "DELETE", "/box?lifecycle", "")
	equal(t, "after their removal", expiry("HEAD", "logs/a"), "")
}

func TestHostsSeeNeitherTagsNorRules(t *testing.T) {
	t.Parallel()
	f := setup(t)
	f.Do("PUT", "/box?lifecycle", strings.ReplaceAll(logRules, "logs", "secret")).Is(200)
	f.Do("PUT", "/box?tagging", s3test.Tagging("secret", "secret")).Is(204)
	f.Do("PUT", "/box/k", "", "X-Amz-Tagging", "secret=secret").Is(200)
	f.hosts.Tamper(func(buckets map[index.Bucket]map[index.Name]index.Record, _ map[block.ID][]byte) {
		for _, records := range buckets {
			for _, r := range records {
				equal(t, "a record shows one", bytes.Contains(codec.Marshal(r), []byte("secret")), false)
			}
		}
	})
}
