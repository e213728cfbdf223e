package s3

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/admit"
	s3conn "keyroute.example/keyroute/internal/s3/conn"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/spool"
)

// pipes is a listener on the virtual clock.
type pipes struct {
	*testing.T
	conns  chan net.Conn
	closed chan struct{}
	stop   func() // the server
	spool  *spool.Dir
}

func (p *pipes) Accept() (net.Conn, error) {
	select {
	case c := <-p.conns:
		return c, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *pipes) Close() error   { close(p.closed); return nil }
func (p *pipes) Addr() net.Addr { return &net.TCPAddr{} }

func withPipes(t *testing.T, store object.Stores, test func(*pipes)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		p := &pipes{T: t, conns: make(chan net.Conn), closed: make(chan struct{}), stop: stop, spool: spool.In(t.TempDir())}
		var server sync.WaitGroup
		server.Go(func() { _ = s3conn.Serve(ctx, p, New(Config{Store: store, Keys: testKeys, Spool: p.spool}), nil) })
		defer server.Wait()
		defer time.Sleep(time.Hour)
		defer stop()
		test(p)
	})
}

// impatient is a connection that gives up as the aws cli does, after a minute in which it could not read or write.
type impatient struct{ net.Conn }

func (c impatient) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(time.Minute))
	return c.Conn.Read(p)
}

func (c impatient) Write(p []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(time.Minute))
	return c.Conn.Write(p)
}

// ask sends a request's head on a new connection.
func (p *pipes) ask(method, target, body string, headers ...string) net.Conn {
	r := httptest.NewRequest(method, "http://localhost"+target, strings.NewReader(body))
	r.Header.Set("User-Agent", "test")
	r.Header.Set("Amz-Sdk-Request", "attempt=1")
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	sign(p, r, fullKey, time.Now())
	var head strings.Builder
	fmt.Fprintf(&head, "%s %s HTTP/1.1\r\nHost: localhost\r\n", method, target)
	r.Header.Set("Content-Length", fmt.Sprint(len(body)))
	_ = r.Header.Write(&head)
	client, server := net.Pipe()
	p.conns <- server
	_, _ = io.WriteString(client, head.String()+"\r\n")
	return client
}

// final reads past interim answers, of which some clients take only five.
func final(from *bufio.Reader) (*http.Response, error) {
	for range 6 {
		if response, err := http.ReadResponse(from, nil); err != nil || response.StatusCode != http.StatusContinue {
			return response, err
		}
	}
	return nil, http.ErrLineTooLong
}

func wholeAnswer(conn net.Conn) (status int, body string, err error) {
	defer conn.Close()
	response, err := final(bufio.NewReader(impatient{conn}))
	if err != nil {
		return 0, "", err
	}
	data, err := io.ReadAll(response.Body)
	return response.StatusCode, string(data), err
}

func TestAClientWhoseKernelHoldsTheBodyHearsSomethingEveryMinute(t *testing.T) {
	withPipes(t, slowStore{takes: 30 * time.Second}, func(p *pipes) {
		body := strings.Repeat("x", 100)
		conn := p.ask("PUT", "/box/a", body)
		go func() {
			for i := range body {
				_, _ = io.WriteString(conn, body[i:i+1])
			}
		}()
		status, _, err := wholeAnswer(conn)
		must(p, err)
		equal(p, "status", status, 200)
	})
}

// Python's s3fs sends a file again after so much silence. Amazon's C++ SDK waits even less.
func TestAClientThatWaitsFifteenSecondsHearsSomething(t *testing.T) {
	if knownbug.Open(t, "fsspec-never-ends", `i/o timeout`) {
		return
	}
	withPipes(t, slowStore{takes: 30 * time.Second}, func(p *pipes) {
		conn := p.ask("PUT", "/box/a", "x", "User-Agent", "aiobotocore/2 Botocore/1")
		defer conn.Close()
		go func() { _, _ = io.WriteString(conn, "x") }()
		must(p, conn.SetReadDeadline(time.Now().Add(15*time.Second)))
		_, err := conn.Read(make([]byte, 1))
		must(p, err)
	})
}

// stubStore has one object, which write produces.
type stubStore struct {
	noRules
	size  int64
	write func(context.Context, io.Writer) error
}

func (s stubStore) For(object.Caller) object.Store { return s }

// storeFor makes a store that depends on its caller.
type storeFor func(object.Caller) object.Store

func (f storeFor) For(c object.Caller) object.Store { return f(c) }

func (s stubStore) Open(context.Context, string, string, func(object.Object) (int64, int64)) (object.Object, error) {
	return object.Object{
		Summary:    object.Summary{Size: s.size},
		WriteRange: func(ctx context.Context, w io.Writer, _, _ int64) error { return s.write(ctx, w) },
	}, nil
}

func holding(content string) stubStore {
	return stubStore{size: int64(len(content)), write: func(_ context.Context, w io.Writer) error {
		_, err := io.WriteString(w, content)
		return err
	}}
}

func TestASteadySlowReaderIsNotDropped(t *testing.T) {
	content := random(2 << 20)
	withPipes(t, holding(content), func(p *pipes) {
		conn := p.ask("GET", "/box/a", "")
		defer conn.Close()
		response, err := final(bufio.NewReader(conn))
		must(p, err)
		var got strings.Builder
		for ; err == nil; time.Sleep(time.Second) {
			_, err = io.CopyN(&got, response.Body, 8000)
		}
		equal(p, fmt.Sprintf("whole after %d bytes and %v", got.Len(), err), got.String() == content, true)
	})
}

func TestARequestWhoseUnwantedBodyNeverComesIsDropped(t *testing.T) {
	withPipes(t, holding(random(100_000)), func(p *pipes) {
		for _, method := range []string{"GET", "HEAD"} {
			conn := p.ask(method, "/box/a", "never sent")
			_ = conn.SetReadDeadline(time.Now().Add(s3conn.ClientIdle + time.Second))
			if _, err := io.Copy(io.Discard, conn); err != nil {
				p.Errorf("%s: %v", method, err)
			}
			conn.Close()
		}
	})
}

// slowDeletes takes only batchWidth deletes at once.
type slowDeletes struct {
	slowStore
	places chan struct{}
}

func (s slowDeletes) For(object.Caller) object.Store {
	s.places = make(chan struct{}, batchWidth)
	return s
}

func (s slowDeletes) InBatches() object.Store { return s }

func (s slowDeletes) Remove(ctx context.Context, _, _ string) (object.Summary, error) {
	s.places <- struct{}{}
	defer func() { <-s.places }()
	return object.Summary{}, s.wait(ctx)
}

func TestABatchDeleteThatMakesProgressIsNotRefused(t *testing.T) {
	batch := "<Delete>" + strings.Repeat("<Object><Key>a</Key></Object>", maxBatch) + "</Delete>"
	for takes, want := range map[time.Duration]int{10 * time.Second: 200, time.Hour: 503} {
		withPipes(t, slowDeletes{slowStore: slowStore{takes: takes}}, func(p *pipes) {
			conn := p.ask("POST", "/box?delete", batch)
			_, _ = io.WriteString(conn, batch)
			status, _, err := wholeAnswer(conn)
			must(p, err)
			equal(p, "status", status, want)
		})
	}
}

func TestAnOperationThatSaysNothingIsNoSuccess(t *testing.T) {
	defer func(all []operation) { operations = all }(operations)
	operations = []operation{{name: "Mute", method: "PUT", level: onObject, run: func(*request, context.Context) error { return nil }}}
	equal(t, "status", record(New(Config{Store: deafStore{}, Keys: testKeys}), signedPut(t, "x")).Code, 500)
}

// takingStore takes so many seconds of the line for each block, and only then reads on.
type takingStore struct {
	noRules
	seconds int
	place   *admit.Request
}

func (s takingStore) For(c object.Caller) object.Store {
	return takingStore{seconds: s.seconds, place: c.Place}
}

func (s takingStore) Put(ctx context.Context, _, _ string, _ object.Attributes, body object.Body) (object.Summary, error) {
	for range body.Size >> 20 {
		if _, err := io.CopyN(io.Discard, body.Reader, 1<<20); err != nil {
			return object.Summary{}, err
		}
		turn, err := s.place.Take(ctx, 1<<20)
		if err != nil {
			return object.Summary{}, err
		}
		for range s.seconds {
			if time.Sleep(time.Second); ctx.Err() != nil {
				turn.End(false)
				return object.Summary{}, ctx.Err()
			}
			turn.Moved()
		}
		turn.End(true)
	}
	return object.Summary{}, nil
}

// The aws cli sends its body once it has leave, or has heard nothing for a second.
func TestAClientIsHeldUntilItsBodyCanMove(t *testing.T) {
	body := strings.Repeat("x", 2<<20)
	withPipes(t, takingStore{seconds: 50}, func(p *pipes) {
		var clients sync.WaitGroup
		for range 10 {
			clients.Go(func() {
				conn := p.ask("PUT", "/box/a", body, "Expect", "100-continue", "User-Agent", "aws-sdk-ruby3/3")
				defer conn.Close()
				from, asked := bufio.NewReader(impatient{conn}), time.Now()
				_, err := from.Peek(1)
				if err != nil || time.Since(asked) >= time.Second {
					p.Errorf("heard after %v: %v", time.Since(asked), err)
				}
				response, err := http.ReadResponse(from, nil)
				if err == nil && response.StatusCode == http.StatusContinue {
					clients.Go(func() {
						if _, err := io.WriteString(impatient{conn}, body); err != nil {
							p.Errorf("sending: %v", err)
						}
					})
					response, err = final(from)
				}
				if err != nil || response.StatusCode != 200 {
					p.Errorf("%v, %v", response, err)
				}
			})
		}
		clients.Wait()
	})
}

func TestADownloadThatMovesSlowlyKeepsItsClient(t *testing.T) {
	content := random(3000)
	write := func(ctx context.Context, w io.Writer, place *admit.Request) error {
		for at := 0; at < len(content); at += 1000 {
			for range 10 {
				time.Sleep(30 * time.Second)
				place.Moved()
			}
			if _, err := io.WriteString(w, content[at:at+1000]); err != nil || ctx.Err() != nil {
				return io.ErrClosedPipe
			}
		}
		return nil
	}
	store := storeFor(func(c object.Caller) object.Store {
		return stubStore{size: 3000, write: func(ctx context.Context, w io.Writer) error { return write(ctx, w, c.Place) }}
	})
	withPipes(t, store, func(p *pipes) {
		_, got, err := wholeAnswer(p.ask("GET", "/box/a", ""))
		must(p, err)
		equal(p, "whole", got == content, true)
	})
}

// The aws cli reports nothing if it cannot send for a minute. So a body is either taken, or refused in time.
func TestAnInvitedClientIsNeverLeftSending(t *testing.T) {
	for size, want := range map[int]int{8 << 20: 200, 30 << 20: 503} {
		withPipes(t, takingStore{seconds: 200}, func(p *pipes) {
			body := strings.Repeat("x", size)
			conn := p.ask("PUT", "/box/a", body, "Expect", "100-continue", "User-Agent", "aws-cli/2")
			defer conn.Close()
			from := bufio.NewReader(impatient{conn})
			_, err := http.ReadResponse(from, nil)
			must(p, err)
			go func() {
				const freed = 1_400_000 // before the client's kernel takes more
				for rest := body; len(rest) > 0; rest = rest[min(freed, len(rest)):] {
					if _, err := io.WriteString(impatient{conn}, rest[:min(freed, len(rest))]); err != nil {
						p.Errorf("with %d bytes left to send: %v", len(rest), err)
						return
					}
				}
			}()
			response, err := final(from)
			must(p, err)
			equal(p, "status", response.StatusCode, want)
		})
	}
}

func TestListingManyBucketsIsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := twoDesks(t)
		for i := range 200 {
			d.expect(200, "PUT", fmt.Sprint("/box", i), "")
		}
		d.beforeGet = func(index.Bucket) error { time.Sleep(20 * time.Second); return nil }
		d.gateway.Index = hasty{d}
		d.expect(200, "GET", "/", "")
		time.Sleep(time.Hour)
	})
}

// hasty fails a read whose request has ended meanwhile, as the real index does.
type hasty struct{ index.Index }

func (h hasty) Get(ctx context.Context, b index.Bucket, name index.Name) (index.Lookup, error) {
	lookup, err := h.Index.Get(ctx, b, name)
	return lookup, cmp.Or(err, ctx.Err())
}

// s3cmd, which sends no User-Agent, and hand-written clients take an interim answer that they did not ask for as the final one.
func TestAClientThatIsNoSDKGetsNoInterimAnswerUnasked(t *testing.T) {
	for _, name := range []string{"", "backup.sh"} {
		withPipes(t, slowStore{takes: 40 * time.Second}, func(p *pipes) {
			conn := p.ask("PUT", "/box/a", "x", "User-Agent", name, "Amz-Sdk-Request", "")
			defer conn.Close()
			_, _ = io.WriteString(conn, "x")
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			must(p, err)
			equal(p, "status", response.StatusCode, 200)
		})
	}
}

// s3cmd also fails if leave to send comes after its two seconds.
func TestANamelessClientIsInvitedAtOnce(t *testing.T) {
	withPipes(t, takingStore{seconds: 50}, func(p *pipes) {
		for range 10 {
			conn := p.ask("PUT", "/box/a", strings.Repeat("x", 2<<20), "Expect", "100-continue", "User-Agent", "", "Amz-Sdk-Request", "")
			defer conn.Close()
			_ = conn.SetReadDeadline(time.Now().Add(time.Second / 2))
			_, err := http.ReadResponse(bufio.NewReader(conn), nil)
			must(p, err)
		}
	})
}

// Some clients take a status line with a second space in it for a success.
func TestASlowInterimAnswerIsValidAndLongSaysNothing(t *testing.T) {
	withPipes(t, takingStore{seconds: 600}, func(p *pipes) {
		body := strings.Repeat("x", 1<<20)
		conn := p.ask("PUT", "/box/a", body, "User-Agent", "Botocore/1.40")
		defer conn.Close()
		_, err := io.WriteString(conn, body)
		must(p, err)
		var sent []byte
		for began, piece := time.Now(), make([]byte, 100); !bytes.Contains(sent, []byte("\n")); {
			n, err := impatient{conn}.Read(piece)
			must(p, err)
			if sent = append(sent, piece[:n]...); time.Since(began) < 4*time.Minute && bytes.Contains(sent, []byte("100")) {
				p.Fatalf("%q after %v: botocore would wait for ever if a proxy ended the stream here", sent, time.Since(began))
			}
		}
		if !regexp.MustCompile(`^HTTP/1\.1 100 Continue\.+\r\n\r\n$`).Match(sent) {
			p.Errorf("it is %q", sent)
		}
	})
}

// tapped is a listener that also hands its connections to the test.
type tapped struct {
	net.Listener
	accepted chan net.Conn
}

func (l tapped) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- conn
	}
	return conn, err
}

// keptWaiting gives a test a client that has had the first byte of an interim answer, with and without TLS.
// crash closes the gateway's socket as the system would.
func keptWaiting(t *testing.T, test func(t *testing.T, client net.Conn, stop, crash func())) {
	secure, err := TLSConfig(t.TempDir())
	must(t, err)
	for name, config := range map[string]*tls.Config{"plain": nil, "TLS": secure} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			must(t, err)
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			accepted := make(chan net.Conn, 1)
			go s3conn.Serve(ctx, tapped{listener, accepted}, New(Config{Store: deafStore{}, Keys: testKeys}), config)
			conn, err := net.Dial("tcp", listener.Addr().String())
			must(t, err)
			defer conn.Close()
			if config != nil {
				conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
			}
			r := signedPut(t, "x", "User-Agent", "Botocore/1.40", "Expect", "100-continue")
			fmt.Fprint(conn, "PUT /box/a HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n")
			must(t, r.Header.Write(conn))
			fmt.Fprint(conn, "\r\n")
			_, err = conn.Read(make([]byte, 1))
			must(t, err)
			test(t, conn, stop, func() { (<-accepted).Close() })
		})
	}
}

// At a plain end of the stream botocore would wait for the rest of an interim answer for ever.
func TestAnInterimAnswerThatBreaksOffResetsItsConnection(t *testing.T) {
	keptWaiting(t, func(t *testing.T, client net.Conn, _, crash func()) {
		crash()
		if rest, err := io.ReadAll(client); !errors.As(err, new(*net.OpError)) {
			t.Errorf("the stream ends with %q and %v", rest, err)
		}
	})
}

// A tunnel passes no reset on.
func TestAStopFinishesAnInterimAnswer(t *testing.T) {
	keptWaiting(t, func(t *testing.T, client net.Conn, stop, _ func()) {
		stop()
		if rest, err := io.ReadAll(client); !strings.HasPrefix(string(rest), "TTP/1.1 100 Continue\r\n\r\n") {
			t.Errorf("the stream ends with %q and %v", rest, err)
		}
	})
}

// Until it has sent its body, botocore reads for ever if the stream ends inside an interim answer that has its status.
// The signature covers each body's hash, so a 200 shows that it arrived unchanged.
func TestACrashBehindATunnelLeavesBotocoreNoUnfinishedStatus(t *testing.T) {
	withPipes(t, checkingStore{takingStore{seconds: 100}}, func(p *pipes) {
		if f, room := p.spool.Create(1 << 30); !room {
			p.Skip("the disk is nearly full")
		} else {
			f.Close()
		}
		var clients sync.WaitGroup
		for i := range 10 {
			clients.Go(func() {
				body := strings.Repeat(fmt.Sprint("file ", i, ". "), 1<<18)
				conn := p.ask("PUT", "/box/a", body, "User-Agent", "Botocore/1.40", "Expect", "100-continue",
					"X-Amz-Content-Sha256", fmt.Sprintf("%x", sha256.Sum256([]byte(body))))
				defer conn.Close()
				for sent, piece := "", make([]byte, 100); !strings.Contains(sent, "\r\n\r\n"); {
					n, err := impatient{conn}.Read(piece)
					if strings.Contains(sent, "100") || err != nil {
						p.Errorf("the client has %q: %v", sent, err)
						return
					}
					sent += string(piece[:n])
				}
				clients.Go(func() { _, _ = io.WriteString(conn, body) })
				if status, _, err := wholeAnswer(conn); status != 200 {
					p.Errorf("%d, %v", status, err)
				}
			})
		}
		clients.Wait()
	})
}

// checkingStore has each body checked, as the real one does.
type checkingStore struct{ takingStore }

func (s checkingStore) For(c object.Caller) object.Store {
	s.place = c.Place
	return s
}

func (s checkingStore) Put(ctx context.Context, bucket, key string, a object.Attributes, body object.Body) (stored object.Summary, err error) {
	if stored, err = s.takingStore.Put(ctx, bucket, key, a, body); err == nil {
		_, err = body.Finish([16]byte{})
	}
	return stored, err
}

// deafStore reads no body.
type deafStore struct{ noRules }

func (s deafStore) For(object.Caller) object.Store { return s }

func (deafStore) Put(ctx context.Context, _, _ string, _ object.Attributes, _ object.Body) (object.Summary, error) {
	<-ctx.Done()
	return object.Summary{}, ctx.Err()
}

// Over TLS, botocore gives a body's length only in its own header.
func TestAChunkedBodyWaitsByItsDeclaredLength(t *testing.T) {
	withPipes(t, takingStore{seconds: 200}, func(p *pipes) {
		var clients []net.Conn
		send := func(size int) {
			client, server := net.Pipe()
			clients = append(clients, client)
			p.conns <- server
			r := httptest.NewRequest("PUT", "http://localhost/box/a", nil)
			for name, value := range map[string]string{"User-Agent": "Botocore/1", "Expect": "100-continue", "Content-Encoding": "aws-chunked",
				"X-Amz-Content-Sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "X-Amz-Trailer": "x-amz-checksum-crc32", "X-Amz-Decoded-Content-Length": fmt.Sprint(size)} {
				r.Header.Set(name, value)
			}
			sign(p, r, fullKey, time.Now())
			var head strings.Builder
			_ = r.Header.Write(&head)
			fmt.Fprintf(client, "PUT /box/a HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n%s\r\n", &head)
			_ = client.SetReadDeadline(time.Now().Add(time.Second))
			if response, err := http.ReadResponse(bufio.NewReader(client), nil); err != nil || response.StatusCode != http.StatusContinue {
				p.Errorf("a body of %d bytes is not invited: %v", size, err)
				return
			}
			fmt.Fprintf(client, "%x\r\n%x\r\n%s", 2*size, size, make([]byte, 1<<20))
		}
		for _, size := range []int{100 << 20, 100 << 20, 1 << 20} {
			send(size)
			time.Sleep(time.Second)
		}
		for _, client := range clients {
			client.Close()
		}
	})
}

// JavaScript's SDK of late 2024 never sends its body if leave takes over a second. Of others nothing is known.
func TestAnSDKThatDoesNotWaitIsInvitedWithinASecond(t *testing.T) {
	for _, agent := range []string{"aws-sdk-js/3.700.0", "aws-sdk-kotlin/1.3"} {
		for _, store := range []object.Stores{takingStore{seconds: 50}, lateStore{takingStore{seconds: 1}}} {
			withPipes(t, store, func(p *pipes) {
				body := strings.Repeat("x", 2<<20)
				var clients sync.WaitGroup
				for range 5 {
					clients.Go(func() {
						conn := p.ask("PUT", "/box/a", body, "Expect", "100-continue", "User-Agent", agent)
						defer conn.Close()
						from, asked := bufio.NewReader(impatient{conn}), time.Now()
						response, err := http.ReadResponse(from, nil)
						if err != nil || response.StatusCode != http.StatusContinue || time.Since(asked) >= time.Second {
							p.Errorf("%s, %T: after %v: %v", agent, store, time.Since(asked), err)
							return
						}
						clients.Go(func() { _, _ = io.WriteString(conn, body) })
						if response, err = final(from); err != nil || response.StatusCode != 200 {
							p.Errorf("%s, %T: %v, %v", agent, store, response, err)
						}
					})
				}
				clients.Wait()
			})
		}
	}
}

// No sign puts off rclone's five minutes, so at the back of a long queue it would fail on every try.
func TestRcloneAndClientsThatCanWaitAreInvitedByTurns(t *testing.T) {
	for first, second := range map[string]string{"aws-sdk-ruby3/3": "rclone/v1.73", "aws-sdk-go-v2/1.39": "aws-sdk-ruby3/3"} {
		withPipes(t, takingStore{seconds: 50}, func(p *pipes) {
			body := strings.Repeat("x", 2<<20)
			var clients sync.WaitGroup
			upload := func(agent string) (invited time.Duration) {
				conn := p.ask("PUT", "/box/a", body, "Expect", "100-continue", "User-Agent", agent)
				defer conn.Close()
				from, asked := bufio.NewReader(conn), time.Now()
				_, err := http.ReadResponse(from, nil)
				invited = time.Since(asked)
				clients.Go(func() { _, _ = io.WriteString(conn, body) })
				if response, last := final(from); err != nil || last != nil || response.StatusCode != 200 {
					p.Errorf("%s: %v, %v, %v", agent, err, response, last)
				}
				return invited
			}
			for range 10 {
				clients.Go(func() { upload(first) })
			}
			time.Sleep(time.Second)
			if invited := upload(second); invited < time.Minute || invited > 2*time.Minute {
				p.Errorf("%s was invited after %v, and not when the first upload ended", second, invited)
			}
			clients.Wait()
		})
	}
}

// lateStore takes a while over the index before it reads a body.
type lateStore struct{ takingStore }

func (s lateStore) For(c object.Caller) object.Store {
	s.place = c.Place
	return s
}

func (s lateStore) Put(ctx context.Context, bucket, key string, attributes object.Attributes, body object.Body) (object.Summary, error) {
	time.Sleep(2 * time.Second)
	return s.takingStore.Put(ctx, bucket, key, attributes, body)
}

// It gives up after a minute, and by default sends no Amz-Sdk-Request.
func TestRubysSDKIsKnownByItsName(t *testing.T) {
	withPipes(t, takingStore{seconds: 100}, func(p *pipes) {
		body := strings.Repeat("x", 1<<20)
		conn := p.ask("PUT", "/box/a", body, "User-Agent", "aws-sdk-ruby3/3", "Amz-Sdk-Request", "")
		_, _ = io.WriteString(conn, body)
		status, _, err := wholeAnswer(conn)
		must(p, err)
		equal(p, "status", status, 200)
	})
}

func TestAClientThatIsNoSDKIsInvitedOnceAndWhole(t *testing.T) {
	for agent, sdk := range map[string]string{"Java/17": "", "curl/7.88.1": "", "aws-sdk-java/2.30": "attempt=1"} {
		withPipes(t, takingStore{seconds: 50}, func(p *pipes) {
			body := strings.Repeat("x", 2<<20)
			var clients sync.WaitGroup
			for range 5 {
				clients.Go(func() {
					conn := p.ask("PUT", "/box/a", body, "Expect", "100-continue", "User-Agent", agent, "Amz-Sdk-Request", sdk)
					defer conn.Close()
					from := bufio.NewReader(conn)
					for _, want := range []int{http.StatusContinue, http.StatusOK} {
						response, err := http.ReadResponse(from, nil)
						if err != nil || response.StatusCode != want {
							p.Errorf("%s wants %d, and gets %v, %v", agent, want, response, err)
							return
						}
						if want == http.StatusContinue {
							clients.Go(func() { _, _ = io.WriteString(conn, body) })
						}
					}
				})
			}
			clients.Wait()
		})
	}
}
