package s3

import (
	"bufio"
	"encoding/xml"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	s3conn "keyroute.example/keyroute/internal/s3/conn"

	"keyroute.example/keyroute/internal/object"
)

// onePipe is a listener with a single connection.
type onePipe struct {
	conns chan net.Conn
	once  sync.Once
}

func (l *onePipe) Addr() net.Addr { return &net.TCPAddr{} }
func (l *onePipe) Close() error   { l.once.Do(func() { close(l.conns) }); return nil }

func (l *onePipe) Accept() (net.Conn, error) {
	if conn, ok := <-l.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func TestASlowRequestThatFailsEndsAsAWholeAnswerOnlyForAnSDK(t *testing.T) {
	for _, failure := range []error{nil, object.ErrUnavailable, object.ErrInvalidPart} {
		for _, request := range []string{"copy", "Complete", "an SDK's Complete", "an older SDK's Complete"} {
			synctest.Test(t, func(t *testing.T) {
				client, server := net.Pipe()
				defer client.Close()
				listener := &onePipe{conns: make(chan net.Conn, 1)}
				listener.conns <- server
				handler, served := New(Config{Store: slowStore{takes: 30 * time.Second, err: failure}, Keys: testKeys}), make(chan error)
				go func() { served <- s3conn.Serve(t.Context(), listener, handler, nil) }()
				t.Cleanup(func() { <-served })

				r, err := http.NewRequest("POST", "http://localhost/box/a?uploadId=1", strings.NewReader(onlyPart("x")))
				if request == "copy" {
					r, err = http.NewRequest("PUT", "http://localhost/box/a", nil)
					r.Header.Set("X-Amz-Copy-Source", "other/a")
				}
				must(t, err)
				sdk := strings.Contains(request, "SDK")
				if strings.Contains(request, "older") {
					r.Header.Set("User-Agent", "aws-sdk-nodejs/2.1693.0 linux/v20")
				} else if sdk {
					r.Header.Set("Amz-Sdk-Request", "attempt=1")
				}
				sign(t, r, fullKey, time.Now())
				must(t, r.Write(client))
				response, err := http.ReadResponse(bufio.NewReader(client), r)
				must(t, err)
				body, err := io.ReadAll(response.Body)
				equal(t, "status", response.StatusCode, 200)
				equal(t, request+" names its error", strings.Contains(string(body), "<Error>"), failure != nil)
				equal(t, request+" ends before its document does", xml.Unmarshal(body, new(struct{})) != nil, failure != nil && !sdk)
				equal(t, request+" is cut off", errors.Is(err, io.ErrUnexpectedEOF), failure != nil && !sdk)
			})
		}
	}
}
