package e2e

import (
	"bytes"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
)

const twoAccounts = "ann:x:1000:1000::/home/ann:/bin/sh\nbob:x:1001:1001::/home/bob:/bin/sh\n"

// With the default settings, a backup runs while the node is stopped and another person's program listens on its port.
func TestWhoeverTakesTheS3PortReadsNoUpload(t *testing.T) {
	t.Parallel()
	coop.Need(t, "aws", "rclone", "unshare")
	if exec.Command("unshare", "--mount", "true").Run() != nil {
		t.Skip("needs root, for a machine with two accounts")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	coop.Must(t, err)
	var heard [][]byte
	var listening sync.WaitGroup
	listening.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			io.WriteString(conn, "HTTP/1.1 100 Continue\r\n\r\n")
			conn.SetReadDeadline(time.Now().Add(time.Second))
			data, _ := io.ReadAll(conn)
			heard = append(heard, data)
			conn.Close()
		}
	})

	dir, accounts := t.TempDir(), filepath.Join(t.TempDir(), "passwd")
	coop.Must(t, os.WriteFile(accounts, []byte(twoAccounts), 0o600))
	const setUp = `mount --bind "$1" /etc/passwd && exec "$0" found start Ann --dir "$2" --s3 "$3"`
	coop.Run(t, exec.Command("unshare", "--mount", "sh", "-c", setUp, coop.Program(t), accounts, dir, listener.Addr().String()))

	const backUp = `aws s3 cp diary s3://club/ || echo refused; rclone --retries 1 copy diary keyroute:club || echo refused`
	out := coop.Run(t, withSettings(t, dir, "", backUp, "AWS_MAX_ATTEMPTS=1", "RCLONE_LOW_LEVEL_RETRIES=1"))
	listener.Close()
	listening.Wait()
	all := bytes.Join(heard, nil)
	if len(heard) < 2 || bytes.Contains(all, []byte("diary")) || strings.Count(out, "refused") != 2 {
		t.Errorf("the other program heard %q, and the clients printed %q", all, out)
	}
}

// The node has the settings of 0.6. A client that still says http:// must not seem to work once there is another account.
func TestNoPlainClientIsServedWhereOthersHaveAccounts(t *testing.T) {
	t.Parallel()
	coop.Need(t, "aws", "unshare")
	if exec.Command("unshare", "--mount", "true").Run() != nil {
		t.Skip("needs root, for a machine with two accounts")
	}
	gateway := coop.Start(t, "--homes", "3", "--laptops-per-home", "1").Gateway(0)
	diary, accounts := gateway.CreateBucket("diary"), filepath.Join(t.TempDir(), "passwd")
	coop.Must(t, os.WriteFile(accounts, []byte(twoAccounts), 0o600))
	gateway.Argv = append([]string{"unshare", "--mount", "sh", "-c", `mount --bind "$0" /etc/passwd && exec "$@"`, accounts}, gateway.Argv...)

	reconfigure(t, gateway, func(settings *config.Config) { settings.S3TrustsAccounts = false })
	coop.Run(t, withSettings(t, gateway.Dir, "", "aws s3 cp diary s3://diary/secure"))
	once := func(o *s3.Options) { o.RetryMaxAttempts = 1 }
	if _, err := diary.Client.ListBuckets(t.Context(), nil, once); err == nil || !strings.Contains(err.Error(), "keyroute settings") {
		t.Errorf("a client that says http:// is told %v", err)
	}
	// The aws cli reports success if its connection is only closed.
	const upload = `aws s3 cp diary s3://diary/plain --endpoint-url "$PLAIN" 2>&1 || echo refused`
	out := coop.Run(t, withSettings(t, gateway.Dir, "", upload, "PLAIN="+*diary.Client.Options().BaseEndpoint))
	if !strings.Contains(out, "keyroute settings") || !strings.Contains(out, "refused") {
		t.Errorf("the aws cli says %q", out)
	}

	reconfigure(t, gateway, func(settings *config.Config) { settings.S3TrustsAccounts = true })
	coop.Must(t, diary.Put("plain", []byte("dear diary")))
}
