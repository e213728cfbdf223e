package s3

import (
	"io"
	"net"
	"testing"
	"time"
)

// A form's signature is in its body, so the gateway waits for that before it has seen any key.
func TestFormsThatNeverShowAKeyShutNobodyOut(t *testing.T) {
	withPipes(t, holding("text"), func(p *pipes) {
		began := time.Now()
		for range 1100 {
			client, server := net.Pipe()
			defer client.Close()
			p.conns <- server
			io.WriteString(client, "POST /any HTTP/1.1\r\nHost: localhost\r\n"+
				"Content-Type: multipart/form-data; boundary=x\r\nContent-Length: 1000\r\n\r\n")
			time.Sleep(time.Millisecond)
		}
		_, body, err := wholeAnswer(p.ask("GET", "/box/a", ""))
		must(p, err)
		equal(p, "content", body, "text")
		if waited := time.Since(began); waited > 5*time.Second {
			p.Errorf("the signed request was answered after %v", waited)
		}
	})
}
