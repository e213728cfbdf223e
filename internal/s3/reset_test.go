package s3

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	s3conn "keyroute.example/keyroute/internal/s3/conn"

	"keyroute.example/keyroute/internal/object"
)

// At a plain end of the stream, a script on version 2 of JavaScript's SDK exits with 0 and says nothing.
// A whole answer must not be reset, which would drop what the system has yet to send.
func TestOnlyAnAnswerThatBreaksOffResetsTheConnectionOfTheOldJavaScriptSDK(t *testing.T) {
	const half = 1 << 20
	secure, err := TLSConfig(t.TempDir())
	must(t, err)
	for name, config := range map[string]*tls.Config{"plain": nil, "TLS": secure} {
		for _, ending := range []string{"crash", "failed read", "whole"} {
			t.Run(name+" "+ending, func(t *testing.T) {
				rest := make(chan error, 1)
				defer close(rest)
				store := stubStore{size: 2 * half, write: func(_ context.Context, w io.Writer) error {
					_, _ = w.Write(make([]byte, half))
					err := <-rest
					if err == nil {
						_, err = w.Write(make([]byte, half))
					}
					return err
				}}
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				must(t, err)
				accepted := make(chan net.Conn, 1)
				go s3conn.Serve(t.Context(), tapped{listener, accepted}, New(Config{Store: store, Keys: testKeys}), config)
				conn, err := net.Dial("tcp", listener.Addr().String())
				must(t, err)
				defer conn.Close()
				must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
				if config != nil {
					conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
				}
				r, err := http.NewRequest("GET", "http://localhost/box/a", nil)
				must(t, err)
				r.Close = true
				r.Header.Set("User-Agent", "aws-sdk-nodejs/2.1693.0 linux/v20")
				sign(t, r, fullKey, time.Now())
				must(t, r.Write(conn))
				stream := bufio.NewReader(conn)
				response, err := http.ReadResponse(stream, r)
				must(t, err)
				equal(t, "status", response.StatusCode, 200)
				_, err = io.ReadFull(stream, make([]byte, half*3/4))
				must(t, err)
				switch ending {
				case "crash":
					(<-accepted).Close()
				case "failed read":
					rest <- object.ErrUnavailable
				default:
					rest <- nil
				}
				n, err := io.Copy(io.Discard, stream)
				equal(t, "it is reset", errors.As(err, new(*net.OpError)), ending != "whole")
				equal(t, "it is whole", n == half*5/4, ending == "whole")
			})
		}
	}
}
