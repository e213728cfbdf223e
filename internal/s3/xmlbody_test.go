package s3

import (
	"io"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"
)

func allocatedBy(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestNoXMLTakesManyTimesItsSize(t *testing.T) {
	f := setup(t)
	filled := func(start, piece, end string) string {
		return start + strings.Repeat(piece, (maxDocument-100)/len(piece)) + end
	}
	for call, body := range map[string]string{
		"POST /box?delete":           filled("<Delete>", "<a>", ""),
		"POST /box?delete=":          filled("<Delete>", "<Object/>", "</Delete>"),
		"POST /box/k?uploadId=1":     filled("<CompleteMultipartUpload>", "<Part/>", ""),
		"PUT /box?lifecycle":         filled("<LifecycleConfiguration>", "<Rule/>", ""),
		"PUT /box?publicAccessBlock": filled("<a>", "<b>"+strings.Repeat("<c/>", 1000)+"</b>", "</a>"),
		"PUT /box?tagging":           filled("<Tagging", ` a=">"`, "/>"),
		"PUT /box?acl":               filled("<AccessControlPolicy>", "<a>", ""),
		"PUT /new":                   filled("<CreateBucketConfiguration>", "<a>", ""),
	} {
		method, target, _ := strings.Cut(call, " ")
		if took := allocatedBy(func() { f.Do(method, target, body).Is(400) }); took > 12*maxDocument {
			t.Errorf("%s took %d MiB", call, took>>20)
		}
	}
}

func TestTheLongestListOfPartsIsRead(t *testing.T) {
	part := "<Part><PartNumber>1</PartNumber><ETag>" + strings.Repeat("0", 32) + "</ETag>" +
		strings.Repeat("<ChecksumCRC32/>", 10) + "</Part>"
	list := "<CompleteMultipartUpload>" + strings.Repeat(part, 10_000) + "</CompleteMultipartUpload>"
	setup(t).Do("POST", "/box/k?uploadId=1", list).Is(404, "NoSuchUpload")
}

func TestOnlyAFewLargeDocumentsOfOneKeyAreHeldAtOnce(t *testing.T) {
	withPipes(t, holding(""), func(p *pipes) {
		body := strings.Repeat(" ", maxDocument)
		takes := func(conn net.Conn) bool {
			conn.SetWriteDeadline(time.Now().Add(time.Second))
			_, err := io.WriteString(conn, body[:1<<20])
			return err == nil
		}
		var conns []net.Conn
		for i := range 5 {
			conns = append(conns, p.ask("POST", "/box?delete", body))
			defer conns[i].Close()
			equal(p, "a body is read", takes(conns[i]), i < 4)
		}
		small := p.ask("POST", "/box?delete", "<a/>")
		io.WriteString(small, "<a/>")
		status, _, _ := wholeAnswer(small)
		equal(p, "a small one meanwhile", status, 400)
		conns[0].Close()
		equal(p, "the last is read once the first has gone", takes(conns[4]), true)
	})
}
