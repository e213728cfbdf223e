package s3

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestIdleConnectionsMakeRoom(t *testing.T) {
	f := setup(t)
	for i := range maxConnections + 50 {
		conn, err := net.Dial("tcp", strings.TrimPrefix(f.URL, "http://"))
		must(t, err)
		defer conn.Close()
		if i%2 == 0 { // the others never send a request
			conn.SetDeadline(time.Now().Add(headWait / 2))
			fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: x\r\n\r\n")
			_, err := http.ReadResponse(bufio.NewReader(conn), nil)
			must(t, err)
		}
	}
	f.Do("HEAD", "/box", "").Is(200)
}
