package status

// Some versions of the aws cli exit with 0 after an upload whose connection broke. No list of those could stay true, so
// the installed one is tried, against a socket on loopback that closes each connection.

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// cliWait allows for a slow start of Python.
const cliWait = time.Minute

// DiagnoseAWSCLI finds nothing if the aws cli is not installed.
func DiagnoseAWSCLI(ctx context.Context) []Diagnosis {
	program, err := exec.LookPath("aws")
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, cliWait)
	defer cancel()
	hides, err := hidesFailures(ctx, program)
	answer := Answer{Good, "It reports an upload that breaks off."}
	if err != nil {
		answer = Answer{Notice, "It is unknown whether it reports an upload that breaks off: " + err.Error() + "."}
	} else if hides {
		said, _ := exec.CommandContext(ctx, program, "--version").Output() // the advice holds without it
		version, _, _ := strings.Cut(strings.TrimSpace(string(said)), " ")
		answer = Answer{Notice, "Your version, " + Printable(version) + ", reports success after an upload that broke off " +
			"or timed out, whatever the server. Use `keyroute settings`, which makes that rare, and run `aws s3 sync` " +
			"again after a crash or a sleep. Or use rclone, or another version."}
	}
	return []Diagnosis{{"aws cli", answer}}
}

func hidesFailures(ctx context.Context, program string) (bool, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return false, err
	}
	defer listener.Close()
	var reached atomic.Bool
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			_, _ = conn.Read(make([]byte, 4096)) // whatever has come
			reached.Store(true)
			conn.Close()
		}
	}()
	folder, err := os.MkdirTemp("", "keyroute-doctor-")
	if err != nil {
		return false, err
	}
	defer os.RemoveAll(folder)
	empty := filepath.Join(folder, "empty")
	if err := os.WriteFile(empty, nil, 0o600); err != nil {
		return false, err
	}
	upload := exec.CommandContext(ctx, program,
		"--endpoint-url", "http://"+listener.Addr().String(), "s3", "cp", empty, "s3://trial/")
	upload.Env = withoutAccounts(empty)
	err = upload.Run()
	switch {
	case ctx.Err() != nil:
		return false, errors.New("a trial took too long")
	case !reached.Load():
		return false, errors.New("it sent nothing in a trial")
	}
	return err == nil, nil
}

// withoutAccounts is an environment in which the cli has none of the member's keys, and asks nobody for any.
func withoutAccounts(emptyFile string) []string {
	isAmazons := func(variable string) bool { return strings.HasPrefix(variable, "AWS_") }
	return append(slices.DeleteFunc(os.Environ(), isAmazons),
		"AWS_CONFIG_FILE="+emptyFile, "AWS_SHARED_CREDENTIALS_FILE="+emptyFile, "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ACCESS_KEY_ID=trial", "AWS_SECRET_ACCESS_KEY=trial", "AWS_DEFAULT_REGION=us-east-1", "AWS_MAX_ATTEMPTS=1",
		"no_proxy=127.0.0.1", "NO_PROXY=127.0.0.1")
}
