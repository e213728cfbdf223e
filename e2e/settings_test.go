//go:build unix

package e2e

import (
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
)

// withSettings prepares a script that follows the manual's eval, in a home folder with the file "diary".
func withSettings(t *testing.T, dir, flags, script string, env ...string) *exec.Cmd {
	home := t.TempDir()
	coop.Must(t, os.WriteFile(filepath.Join(home, "diary"), []byte("dear diary"), 0o600))
	command := exec.CommandContext(t.Context(), "sh", "-c", `eval "$("$0" settings --dir "$1" `+flags+`)"; `+script, coop.Program(t), dir)
	command.Dir = home
	command.Env = append(env, "PATH="+os.Getenv("PATH"), "HOME="+home, "AWS_EC2_METADATA_DISABLED=true", "RESTIC_PASSWORD=test")
	return command
}

// elsewhere stands in for a proxy or another account's server, and counts its requests.
func elsewhere(t *testing.T) (url string, requests *atomic.Int64) {
	requests = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		requests.Add(1)
	}))
	t.Cleanup(server.Close)
	return server.URL, requests
}

func TestNoOtherSettingSendsDataPastTheGateway(t *testing.T) {
	t.Parallel()
	coop.Need(t, "aws", "rclone", "restic")
	gateway := coop.Start(t, "--homes", "3", "--laptops-per-home", "1").Gateway(0)
	bucket := gateway.CreateBucket("club")
	other, requests := elsewhere(t)
	env := []string{"no_proxy=.intranet.example", "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS=true", "AWS_SESSION_TOKEN=anothers"}
	for name := range strings.FieldsSeq("http_proxy HTTP_PROXY https_proxy HTTPS_PROXY ALL_PROXY AWS_ENDPOINT_URL_S3 RCLONE_HTTP_PROXY") {
		env = append(env, name+"="+other)
	}
	// The second goes without the settings' function, as a program that starts the cli does.
	out := coop.Run(t, withSettings(t, gateway.Dir, "", `set -e; aws s3 cp diary s3://club/1; env aws s3 cp diary s3://club/2
		rclone copyto diary keyroute:club/3; restic -q init; aws s3 presign s3://club/1; echo "$no_proxy $NO_PROXY"`, env...))
	for _, key := range []string{"1", "2", "3"} {
		bucket.Holds(key, []byte("dear diary"))
	}
	if requests.Load() != 0 || strings.Count(out, ".intranet.example") != 2 || strings.Contains(out, "anothers") {
		t.Errorf("%d requests went elsewhere, and the script printed:\n%s", requests.Load(), out)
	}
}

func TestRclonesSettingsForAllRemotesSendNoDataPastTheGateway(t *testing.T) {
	t.Parallel()
	coop.Need(t, "rclone")
	gateway := coop.Start(t, "--homes", "3", "--laptops-per-home", "1").Gateway(0)
	bucket := gateway.CreateBucket("club")
	other, requests := elsewhere(t)
	for _, name := range []string{"RCLONE_S3_ENDPOINT", "RCLONE_S3_DOWNLOAD_URL", "RCLONE_HTTP_PROXY"} {
		// The remote "mine" wraps ours, as one of rclone's encrypting remotes does.
		script := fmt.Sprintf("rclone copyto diary mine:%[1]s && env rclone cat keyroute:club/%[1]s", name)
		out := coop.Run(t, withSettings(t, gateway.Dir, "", script, name+"="+other, "RCLONE_RETRIES=1",
			"RCLONE_CONFIG_MINE_TYPE=alias", "RCLONE_CONFIG_MINE_REMOTE=keyroute:club"))
		if requests.Load() != 0 {
			t.Fatalf("with %s, %d requests went elsewhere", name, requests.Load())
		}
		contains(t, out, "dear diary")
		bucket.Holds(name, []byte("dear diary"))
	}
}

func TestOtherAccountsKeepTheirOwnVariables(t *testing.T) {
	t.Parallel()
	coop.Need(t, "aws", "rclone")
	gateway := coop.Start(t, "--homes", "3", "--laptops-per-home", "1").Gateway(0)
	reconfigure(t, gateway, func(settings *config.Config) { settings.S3TLS = true })
	var signed atomic.Int64
	answer := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.Header.Get("Authorization"), "Credential=work/") {
			signed.Add(1)
		}
		io.WriteString(w, "<ListAllMyBucketsResult><Buckets/></ListAllMyBucketsResult>")
	})
	plain, private := httptest.NewServer(answer), httptest.NewTLSServer(answer)
	defer plain.Close()
	defer private.Close()
	files := t.TempDir()
	roots, profiles := filepath.Join(files, "roots.pem"), filepath.Join(files, "config")
	root := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: private.Certificate().Raw})
	coop.Must(t, os.WriteFile(roots, root, 0o600))
	profile := "[profile work]\naws_access_key_id=work\naws_secret_access_key=work\nca_bundle=" + roots
	coop.Must(t, os.WriteFile(profiles, []byte(profile), 0o600))

	for _, script := range []string{
		"aws --profile work --endpoint-url " + private.URL + " s3 ls",
		"rclone --retries 1 --low-level-retries 1 lsd work:",
	} {
		signed.Store(0)
		out, err := withSettings(t, gateway.Dir, "", `eval "$("$0" settings --dir "$1")"; `+script,
			"AWS_CONFIG_FILE="+profiles, "AWS_ENDPOINT_URL="+plain.URL, "AWS_MAX_ATTEMPTS=1",
			"AWS_ACCESS_KEY_ID=work", "AWS_SECRET_ACCESS_KEY=it's $ecret", "RCLONE_CONFIG_WORK_TYPE=s3",
			"RCLONE_CONFIG_WORK_PROVIDER=Other", "RCLONE_CONFIG_WORK_ENV_AUTH=true").CombinedOutput()
		if err != nil || signed.Load() == 0 {
			t.Errorf("%s: %v, after %d requests with the other account's key:\n%s", script, err, signed.Load(), out)
		}
	}
}

func TestOtherAccountsWorkBesideTheSettings(t *testing.T) {
	t.Parallel()
	coop.Need(t, "aws", "rclone", "restic")
	gateway := coop.Start(t, "--homes", "3", "--laptops-per-home", "1").Gateway(0)
	reconfigure(t, gateway, func(settings *config.Config) { settings.S3TLS = true })
	var requests atomic.Int64
	other := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1); r.URL.Path == "/config" {
			http.NotFound(w, r)
			return
		}
		io.WriteString(w, "another cloud")
	}))
	defer other.Close()
	files := t.TempDir()
	roots, profiles := filepath.Join(files, "roots.pem"), filepath.Join(files, "config")
	coop.Must(t, os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: other.Certificate().Raw}), 0o600))
	profile := "[profile work]\nregion=us-east-1\naws_access_key_id=work\naws_secret_access_key=work\nendpoint_url=" + other.URL
	coop.Must(t, os.WriteFile(profiles, []byte(profile), 0o600))

	for _, trusted := range [][]string{{"SSL_CERT_FILE"}, {"AWS_CA_BUNDLE", "RCLONE_CA_CERT", "RESTIC_CACERT"}} {
		env := []string{"AWS_CONFIG_FILE=" + profiles}
		for _, variable := range trusted {
			env = append(env, variable+"="+roots)
		}
		requests.Store(0)
		bucket := strings.ToLower(strings.ReplaceAll(trusted[0], "_", "-"))
		script := fmt.Sprintf(`set -e; eval "$("$0" settings --dir "$1")"; aws s3 mb s3://%[2]s
			rclone copyurl %[1]s/file keyroute:%[2]s/file; aws s3 cp s3://%[2]s/file -; restic -q -r "$RESTIC_REPOSITORY-%[2]s" init
			aws --profile work s3api get-object --bucket b --key k got; cat got
			restic -r rest:%[1]s cat config 2>&1 || env | grep ^RCLONE_`, other.URL, bucket)
		out := coop.Run(t, withSettings(t, gateway.Dir, "", script, env...))
		if strings.Count(out, "another cloud") != 2 || requests.Load() < 3 || strings.Contains(out, "RETRIES") {
			t.Errorf("with %v, the other cloud had %d requests, and the script printed:\n%s", trusted, requests.Load(), out)
		}
	}
}

func TestSettingsThatCannotBeGivenLeaveAScriptNoOtherAccount(t *testing.T) {
	t.Parallel()
	coop.Need(t, "aws")
	ann := (&village{t: t}).machine("ann")
	ann.setUp("found", "start", "Ann", "--s3", "127.0.0.1:0")
	other, requests := elsewhere(t)
	env := []string{"AWS_ENDPOINT_URL=" + other, "AWS_ACCESS_KEY_ID=work", "AWS_SECRET_ACCESS_KEY=work", "AWS_MAX_ATTEMPTS=1"}
	for _, c := range [][2]string{{ann.dir, ""}, {ann.dir, "--key missing"}, {ann.dir, "--misspelt"}, {t.TempDir(), ""}} {
		out, err := withSettings(t, c[0], c[1], `echo "status $?"; aws s3 cp diary s3://club/`, env...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "status 1") || requests.Load() > 0 {
			t.Errorf("%v: %v, with %d requests to the other account:\n%s", c, err, requests.Load(), out)
		}
	}

	ann.set(map[string]any{"s3": "127.0.0.1:7476"})
	contains(t, coop.Run(t, withSettings(t, ann.dir, "", `echo "$? $AWS_ENDPOINT_URL"`, env...)), "0 http://127.0.0.1:7476")
}

// TestTheAWSCLIReportsAnUploadToAPausedNode shows what a time-out does.
func TestWithTheSettingsTheAWSCLINeverTimesOut(t *testing.T) {
	t.Parallel()
	coop.Need(t, "aws")
	gateway := coop.Start(t, "--homes", "3", "--laptops-per-home", "1").Gateway(0)
	gateway.CreateBucket("club")
	out := coop.Run(t, withSettings(t, gateway.Dir, "", `aws --debug s3 cp diary s3://club/ 2>&1`))
	contains(t, out, "timeout as (None, None)", "attempt=1", "upload: ")
}
