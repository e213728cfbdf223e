package run

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"syscall"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// S3 is a client of a gateway that never retries.
func (n *Node) S3() *s3.Client {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return n.DialS3(ctx) }
	return s3.New(s3.Options{
		BaseEndpoint: new("http://localhost"), Region: Region, UsePathStyle: true, RetryMaxAttempts: 1,
		DisableLogOutputChecksumValidationSkipped: true,

		Credentials: credentials.NewStaticCredentialsProvider(n.lab.AccessKey, n.lab.SecretKey, ""),
		HTTPClient:  &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}},
	})
}

// Shell runs a script in dir, beside a gateway. Real clients in it have the settings that `keyroute settings` prints,
// or for Garage the least that lets them connect under the same names.
func (n *Node) Shell(ctx context.Context, dir, script string, out io.Writer) error {
	l := n.lab
	env := []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + dir, "TMPDIR=" + dir, "RESTIC_PASSWORD=lab", "AWS_EC2_METADATA_DISABLED=true",
	}
	if l.audited() {
		script = `settings=$("$0" settings --dir "$1"); eval "$settings"; ` + script
	} else {
		const remote = "RCLONE_CONFIG_KEYROUTE_"
		env = append(env,
			"AWS_ENDPOINT_URL=http://"+S3Addr, "AWS_DEFAULT_REGION="+Region,
			"AWS_ACCESS_KEY_ID="+l.AccessKey, "AWS_SECRET_ACCESS_KEY="+l.SecretKey,
			remote+"TYPE=s3", remote+"PROVIDER=Other", remote+"ENDPOINT=http://"+S3Addr, remote+"REGION="+Region,
			remote+"ACCESS_KEY_ID="+l.AccessKey, remote+"SECRET_ACCESS_KEY="+l.SecretKey)
	}
	cmd := exec.CommandContext(ctx, "sh", "-ec", script, n.Argv[0], n.Dir) //nolint:gosec // the lab's own scripts
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = dir, env, out, out
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) } // with the shell's children
	if err := l.spawner.start(cmd, n.Namespace); err != nil {
		return err
	}
	return cmd.Wait()
}

// DropCache empties a node's cache of objects, if the system has one that can be emptied.
func (n *Node) DropCache(ctx context.Context) error {
	if !n.lab.audited() {
		return nil
	}
	_, err := n.control(ctx, controlTimeout, "/v1/cache/drop", struct{}{})
	return err
}
