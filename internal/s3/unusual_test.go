package s3

import (
	"bufio"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/s3test"
)

func TestAPutThatDeclaresNoLengthLeavesTheObject(t *testing.T) {
	f := setup(t)
	f.Do("PUT", "/box/k", "old").Is(200)
	link, err := url.Parse(f.Link("PUT", "/box/k?x-id=PutObject"))
	must(t, err)
	for _, rest := range []string{"HTTP/1.1\r\nHost: %s\r\n\r\nnew", "HTTP/1.0\r\nHost: %s\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nnew\r\n0\r\n\r\n"} {
		conn, err := net.Dial("tcp", link.Host)
		must(t, err)
		fmt.Fprintf(conn, "PUT %s "+rest, link.RequestURI(), link.Host)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		must(t, err)
		equal(t, "status", response.StatusCode, 411)
		response.Body.Close()
		conn.Close()
	}
	f.Holds("/box/k", "old")
	f.Do("PUT", "/box/k", "").Is(200)
}

func TestALinkThatPinsTheEmptyBodyTakesNoOther(t *testing.T) {
	f := setup(t)
	for name, status := range map[string]int{"SHA256": 400, "CRC32": 200} { // an SDK adds the second unasked
		link := f.Link("PUT", "/box/k?x-amz-checksum-"+strings.ToLower(name)+"="+url.QueryEscape(s3test.ChecksumOf(name, "")))
		r, err := http.NewRequest("PUT", link, strings.NewReader("bytes"))
		must(t, err)
		f.Send(r).Is(status)
	}
}

func TestAnUploadGetsItsChecksumWhateverItsPartsCarry(t *testing.T) {
	d, _ := twoDesks(t)
	for _, content := range []string{"bytes", ""} {
		for _, headers := range [][]string{nil, {"X-Amz-Checksum-Crc32", s3test.ChecksumOf("CRC32", content)}} {
			target := "/box/k?uploadId=" + field(d.expect(200, "POST", "/box/k?uploads", "", "X-Amz-Checksum-Algorithm", "CRC64NVME"), "UploadId")
			d.expect(200, "PUT", target+"&partNumber=1", content, headers...)
			equal(t, "checksum", field(d.expect(200, "POST", target, onlyPart(content)), "ChecksumCRC64NVME"), s3test.ChecksumOf("CRC64NVME", content))
		}
	}
}

func TestACopyOntoItselfMayOnlyAddAChecksum(t *testing.T) {
	d, _ := twoDesks(t)
	d.expect(200, "PUT", "/box/k", "bytes", "X-Amz-Meta-Kept", "yes")
	d.expect(200, "PUT", "/box/k", "", "X-Amz-Copy-Source", "box/k", "X-Amz-Checksum-Algorithm", "SHA256")
	header := d.expect(200, "HEAD", "/box/k", "", "X-Amz-Checksum-Mode", "ENABLED").Header()
	equal(t, "checksum", header.Get("X-Amz-Checksum-Sha256"), s3test.ChecksumOf("SHA256", "bytes"))
	equal(t, "metadata", fmt.Sprint(header["x-amz-meta-kept"]), "[yes]") //nolint:staticcheck // it is sent in lower case
}

// s3cmd names the storage class in every copy, and its mv then deletes the source.
func TestACopyOntoItselfWithOnlyAStorageClassIsForSDKsAlone(t *testing.T) {
	d, _ := twoDesks(t)
	d.expect(200, "PUT", "/box/k", "bytes")
	d.expect(400, "PUT", "/box/k", "", "X-Amz-Copy-Source", "box/k", "X-Amz-Storage-Class", "STANDARD")
	d.expect(200, "PUT", "/box/k", "", "X-Amz-Copy-Source", "box/k", "X-Amz-Storage-Class", "STANDARD", "Amz-Sdk-Request", "attempt=1")
}

// It would then delete the object. The same requests from its cp change the metadata.
func TestTheAWSCLICannotMoveAnObjectOntoItself(t *testing.T) {
	d, _ := twoDesks(t)
	d.expect(200, "PUT", "/box/k", "bytes")
	part := "/box/k?partNumber=1&uploadId=" + field(d.expect(200, "POST", "/box/k?uploads", ""), "UploadId")
	for command, status := range map[string]int{"md/command#s3.mv": 400, "command/s3.mv": 400, "md/command#s3.cp": 200} {
		headers := []string{"X-Amz-Copy-Source", "box/k", "User-Agent", "aws-cli/2 " + command}
		d.expect(status, "PUT", part, "", headers...)
		d.expect(status, "PUT", "/box/k", "", append(headers, "X-Amz-Metadata-Directive", "REPLACE")...)
		d.expect(200, "PUT", "/box/other", "", headers...)
	}
}

func TestGetObjectAttributesHonoursConditions(t *testing.T) {
	d, _ := twoDesks(t)
	d.expect(200, "PUT", "/box/k", "bytes")
	for status, condition := range map[int][2]string{412: {"If-Match", "other"}, 304: {"If-None-Match", "*"}, 200: {"If-Match", "*"}} {
		d.expect(status, "GET", "/box/k?attributes", "", "X-Amz-Object-Attributes", "ETag", condition[0], condition[1])
	}
}

func TestAKeyThatXMLCannotHoldSpoilsNoAnswerOfAnUpload(t *testing.T) {
	d, _ := twoDesks(t)
	for _, target := range []string{"/box/a%01", "/box/a%EF%BF%BF"} {
		upload, completion := d.startUpload(target, "bytes")
		for _, request := range [][3]string{{"POST", target + "?uploads"}, {"GET", upload}, {"GET", target}, {"POST", upload, completion}} {
			must(t, xml.Unmarshal(d.do(request[0], request[1], request[2]).Body.Bytes(), new(struct{})))
		}
	}
}

// patientStore fails a request that has been cancelled, after a while.
type patientStore struct{ noRules }

func (s patientStore) For(object.Caller) object.Store { return s }

func (patientStore) StatBucket(ctx context.Context, _ string) error {
	time.Sleep(time.Second)
	return ctx.Err()
}

func (s patientStore) DeleteBucket(ctx context.Context, name string) error {
	return s.StatBucket(ctx, name)
}

// net/http cancels a request when its client closes its side of the connection.
func TestAClientThatHalfClosesGetsItsReadAndAStatusOfS3ForAWrite(t *testing.T) {
	for _, c := range []struct {
		method string
		after  time.Duration
		status int
	}{{"HEAD", time.Millisecond, 200}, {"DELETE", time.Millisecond, 503}, {"HEAD", time.Second / 2, 503}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, closeWrite := context.WithCancel(t.Context())
			time.AfterFunc(c.after, closeWrite)
			r, err := http.NewRequestWithContext(ctx, c.method, "http://localhost/box", io.NopCloser(strings.NewReader("")))
			must(t, err)
			sign(t, r, fullKey, time.Now())
			equal(t, c.method, record(New(Config{Store: patientStore{}, Keys: testKeys}), r).Code, c.status)
		})
	}
}

func TestRequestsThatMakeManyCallsShareABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := twoDesks(t)
		batch := "<Delete>"
		for i := range 64 {
			d.expect(200, "PUT", fmt.Sprint("/bucket", i), "")
		}
		for i := range batchWidth { // more would share their calls
			batch += fmt.Sprint("<Object><Key>", i, "</Key></Object>")
		}
		var waiting atomic.Int64
		answer := make(chan struct{})
		d.beforeReserve = func() { waiting.Add(1); <-answer }
		d.beforeGet = func(index.Bucket) error { d.beforeReserve(); return nil }
		const requests = 40
		var clients sync.WaitGroup
		for range requests / 2 {
			clients.Go(func() { equal(t, "ListBuckets", d.do("GET", "/", "").Code, 200) })
			clients.Go(func() { equal(t, "batch", d.do("POST", "/box?delete", batch+"</Delete>").Code, 200) })
		}
		time.Sleep(time.Second)
		if n := waiting.Load(); n < requests || n > 10*requests {
			t.Errorf("%d requests make %d calls at once", requests, n)
		}
		close(answer)
		clients.Wait()
	})
}

// A large batch's deletes share their calls, which count towards the same bound.
func TestLargeBatchesShareABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := twoDesks(t)
		batch := "<Delete>"
		for i := range maxBatch {
			batch += fmt.Sprint("<Object><Key>", i, "</Key></Object>")
		}
		var waiting atomic.Int64
		answer := make(chan struct{})
		d.beforeReserve = func() { waiting.Add(1); <-answer }
		const requests, deletesInACall = 16, 32
		var clients sync.WaitGroup
		for range requests {
			clients.Go(func() { equal(t, "batch", d.do("POST", "/box?delete", batch+"</Delete>").Code, 200) })
		}
		time.Sleep(time.Second)
		if calls := waiting.Load() / deletesInACall; calls < requests || calls > 400 {
			t.Errorf("%d requests run %d deletes at once", requests, waiting.Load())
		}
		close(answer)
		clients.Wait()
	})
}

func TestAnEmptyPutThatIsRefusedStillGetsItsLeaveToSend(t *testing.T) {
	withPipes(t, nil, func(p *pipes) {
		conn := p.ask("PUT", "/box/k", "", "Expect", "100-continue", "X-Amz-Unknown", "x")
		defer conn.Close()
		from := bufio.NewReader(conn)
		for _, status := range []int{http.StatusContinue, http.StatusNotImplemented} {
			response, err := http.ReadResponse(from, nil)
			must(p, err)
			defer response.Body.Close()
			equal(p, "status", response.StatusCode, status)
		}
	})
}

// These are the requests of `mc mirror -a`, which exits with 0 if its listing is refused.
func TestMinIOsClientMayAskForMetadataAndTags(t *testing.T) {
	d, _ := twoDesks(t)
	d.expect(200, "PUT", "/box/k", "bytes")
	equal(t, "key", field(d.expect(200, "GET", "/box/?delimiter=&encoding-type=url&fetch-owner=true&list-type=2&metadata=true&prefix=", ""), "Key"), "k")
	equal(t, "body", d.expect(200, "GET", "/box/k", "", "X-Amz-Tagging-Directive", "ACCESS").Body.String(), "bytes")
}

// Otherwise a browser would give a script the answer that it has cached for an <img>, which allows no origin.
func TestAReadWithoutAnOriginVariesByIt(t *testing.T) {
	d, _ := twoDesks(t)
	etag := d.expect(200, "PUT", "/box/k", "bytes").Header()["ETag"] //nolint:staticcheck // it is sent in this case
	equal(t, "Vary", d.expect(200, "GET", "/box/k", "").Header().Get("Vary"), varies)
	equal(t, "Vary", d.expect(304, "GET", "/box/k", "", "If-None-Match", etag[0]).Header().Get("Vary"), varies)
}

// These are the published hashes of no bytes, with the most significant byte first.
func TestTheXXHashesAreChecked(t *testing.T) {
	d, _ := twoDesks(t)
	for header, sum := range map[string]string{
		"X-Amz-Checksum-Xxhash64":  "70bbN1HY6Zk=",
		"X-Amz-Checksum-Xxhash3":   "LQaABTjTlMI=",
		"X-Amz-Checksum-Xxhash128": "maoG0wFHmNhgAcMkRo1Jfw==",
	} {
		d.expect(200, "PUT", "/box/k", "", header, sum)
		d.expect(400, "PUT", "/box/k", "bytes", header, sum)
	}
}
