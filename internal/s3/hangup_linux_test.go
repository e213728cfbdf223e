package s3

import (
	"bufio"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	s3conn "keyroute.example/keyroute/internal/s3/conn"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/spool"
)

// fullLine has other uploads hold every place on the line until it is closed.
type fullLine struct {
	checkingStore
	taken, freed chan struct{}
}

func (s fullLine) For(c object.Caller) object.Store {
	s.place = c.Place
	return s
}

func (s fullLine) Put(ctx context.Context, bucket, key string, a object.Attributes, body object.Body) (object.Summary, error) {
	if key == "a" {
		return s.checkingStore.Put(ctx, bucket, key, a, body)
	}
	_ = s.place.AwaitInvitation(ctx)
	turn, err := s.place.Take(ctx, 1)
	if err == nil {
		s.taken <- struct{}{}
		<-s.freed
		turn.End(true)
	}
	return object.Summary{}, err
}

// Over a long path the first sign comes too late. The aws cli then reads no more of them until it has sent its body.
func TestAHeldClientThatSendsAnywayIsNotLeftSending(t *testing.T) {
	t.Parallel()
	store := fullLine{taken: make(chan struct{}), freed: make(chan struct{})}
	waiting := spool.In(t.TempDir())
	if f, room := waiting.Create(1 << 30); !room {
		t.Skip("the disk is nearly full")
	} else {
		f.Close()
	}
	handler := New(Config{Store: store, Keys: testKeys, Spool: waiting})
	for range 2 {
		other := signedPut(t, "x")
		other.URL.Path, other.RequestURI = "/box/b", "/box/b"
		sign(t, other, fullKey, time.Now())
		go record(handler, other)
		<-store.taken
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go s3conn.Serve(t.Context(), listener, handler, nil)
	conn, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer conn.Close()
	must(t, conn.(*net.TCPConn).SetWriteBuffer(64<<10))
	must(t, conn.SetDeadline(time.Now().Add(30*time.Second)))

	body := strings.Repeat("x", 4<<20)
	r := signedPut(t, body, "User-Agent", "aws-cli/2", "Expect", "100-continue", "X-Amz-Content-Sha256", fmt.Sprintf("%x", sha256.Sum256([]byte(body))))
	fmt.Fprintf(conn, "PUT /box/a HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n", len(body))
	must(t, r.Header.Write(conn))
	began := time.Now()
	_, err = io.WriteString(conn, "\r\n"+body)
	if close(store.freed); err != nil || time.Since(began) < 400*time.Millisecond {
		t.Fatalf("sending ended after %v: %v", time.Since(began), err)
	}
	response, err := final(bufio.NewReader(conn))
	must(t, err)
	equal(t, "status", response.StatusCode, 200)
}
