//go:build unix

package e2e

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/need"
	"keyroute.example/keyroute/internal/s3"
)

var (
	largeBytes = flag.Int64("large", 200_000_000, "size in bytes of the file in TestLargeFile")
	// attach runs the real clients against any gateway. It is off because a test must bring its own. Use it to try a
	// running cooperative (journal/s3-applications.md).
	attach = flag.Bool("attach", false, "run TestClients and BenchmarkClients on the gateway that the AWS_ variables name")
)

func startOrAttach(t testing.TB) *coop.Coop {
	if *attach {
		return coop.Attach(t)
	}
	return coop.Start(t)
}

// gatewayMemory is the most that a gateway may use, however large the object.
const gatewayMemory = 150_000_000

func writeFile(t testing.TB, path, seed string, size int64) {
	t.Helper()
	coop.Must(t, os.MkdirAll(filepath.Dir(path), 0o700))
	f, err := os.Create(path)
	coop.Must(t, err)
	_, err = io.CopyN(f, coop.Stream(seed), size)
	coop.Must(t, err)
	coop.Must(t, f.Close())
}

// newTree makes a folder of awkward names and assorted sizes, one large enough for multipart uploads.
func newTree(t *testing.T) string {
	dir := t.TempDir()
	for name, size := range map[string]int64{
		"empty": 0, "one byte": 1, "a+b=c&d%20e.txt": 999, "Zoë/写真 #1?.jpg": 140_000, "deep/er/and/deeper/<x>'y'": 65_536, "video.mp4": 18_000_000,
	} {
		writeFile(t, filepath.Join(dir, name), name, size)
	}
	for i := range 30 {
		writeFile(t, filepath.Join(dir, "many", fmt.Sprint(i)), fmt.Sprint(i), int64(i)*1000)
	}
	return dir
}

// edit changes, adds and removes files.
func edit(t *testing.T, dir string) {
	writeFile(t, filepath.Join(dir, "one byte"), "changed", 5000)
	writeFile(t, filepath.Join(dir, "new", "file"), "new", 300_000)
	coop.Must(t, os.Remove(filepath.Join(dir, "video.mp4")))
	coop.Must(t, os.Remove(filepath.Join(dir, "many", "7")))
}

func digests(t testing.TB, dir string) map[string]string {
	t.Helper()
	sums := map[string]string{}
	coop.Must(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		f, err := os.Open(filepath.Join(dir, path))
		if err != nil {
			return err
		}
		defer f.Close()
		h := sha256.New()
		_, err = io.Copy(h, f)
		sums[path] = fmt.Sprintf("%.8x", h.Sum(nil))
		return err
	}))
	return sums
}

func sameTree(t testing.TB, got, want string) {
	t.Helper()
	if g, w := digests(t, got), digests(t, want); !maps.Equal(g, w) || len(w) == 0 {
		t.Fatalf("restored %v, want %v", g, w)
	}
}

// client returns a function that runs a program against the demo, with these settings in its environment.
func client(t testing.TB, c *coop.Coop, argv []string, env ...string) func(...string) string {
	coop.Need(t, argv[0])
	return func(args ...string) string {
		t.Helper()
		command := c.Command(argv[0], append(argv[1:len(argv):len(argv)], args...)...)
		command.Env = append(command.Env, env...)
		return coop.Run(t, command)
	}
}

// awsCLI does not retry, which would hide a failure.
func awsCLI(t testing.TB, c *coop.Coop) func(...string) string {
	return client(t, c, []string{"aws", "--endpoint-url", c.Env["AWS_ENDPOINT_URL"]}, "AWS_MAX_ATTEMPTS=1")
}

func resticOn(t testing.TB, c *coop.Coop, bucket string) func(...string) string {
	return client(t, c, []string{"restic", "--no-cache"}, "RESTIC_PASSWORD=test", "RESTIC_REPOSITORY=s3:"+c.Env["AWS_ENDPOINT_URL"]+"/"+bucket)
}

// rcloneWith calls the gateway kr, and does not retry either.
func rcloneWith(t testing.TB, c *coop.Coop, flags ...string) func(...string) string {
	return client(t, c, append([]string{"rclone", "--retries", "1", "--low-level-retries", "1"}, flags...),
		"RCLONE_CONFIG_KR_TYPE=s3", "RCLONE_CONFIG_KR_PROVIDER=Other", "RCLONE_CONFIG_KR_ENV_AUTH=true",
		"RCLONE_CONFIG_KR_ENDPOINT="+c.Env["AWS_ENDPOINT_URL"])
}

func TestClients(t *testing.T) {
	c := startOrAttach(t)
	for name, test := range map[string]func(*testing.T, *coop.Coop){
		"restic": testRestic, "rclone": testRclone, "aws": testAWS, "boto3": testBoto3,
		"s3cmd": testS3cmd, "duplicity": testDuplicity, "s3fs": testS3fs,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, c.In(t))
		})
	}
}

func testRestic(t *testing.T, c *coop.Coop) {
	restic := resticOn(t, c, "restic")
	tree := newTree(t)
	restores := func() {
		out := t.TempDir()
		restic("check", "--read-data")
		restic("restore", "latest:"+tree, "--target", out)
		sameTree(t, out, tree)
	}
	restic("init")
	restic("backup", tree)
	restores()
	edit(t, tree)
	restic("backup", tree)
	restic("forget", "--keep-last", "1", "--prune", "--max-unused", "0")
	restores()
}

func testRclone(t *testing.T, c *coop.Coop) {
	rclone := rcloneWith(t, c, "--s3-upload-cutoff", "8M")
	tree, out := newTree(t), t.TempDir()
	syncs := func() {
		rclone("sync", tree, "kr:rclone/tree")
		rclone("check", tree, "kr:rclone/tree")
		rclone("sync", "kr:rclone/tree", out)
		sameTree(t, out, tree)
	}
	syncs()
	rclone("copy", "kr:rclone/tree", "kr:rclone/copy", "--s3-copy-cutoff", "8M")
	rclone("check", "--download", tree, "kr:rclone/copy")
	edit(t, tree)
	coop.Must(t, os.Chtimes(filepath.Join(tree, "empty"), time.Time{}, time.Unix(1e9, 0))) // a copy onto itself
	syncs()
	rclone("purge", "kr:rclone")
}

func testAWS(t *testing.T, c *coop.Coop) {
	aws := awsCLI(t, c)
	tree, out := newTree(t), t.TempDir()
	aws("configure", "set", "s3.signature_version", "s3v4") // version 1 of the cli presigns with SigV2 otherwise
	aws("s3", "mb", "s3://aws-cli")
	aws("s3", "sync", tree, "s3://aws-cli/tree")
	aws("s3", "cp", "--recursive", "s3://aws-cli/tree", "s3://aws-cli/copy")
	aws("s3", "sync", "s3://aws-cli/copy", out)
	sameTree(t, out, tree)
	edit(t, tree)
	aws("s3", "sync", "--delete", tree, "s3://aws-cli/tree")
	aws("s3", "sync", "--delete", "s3://aws-cli/tree", out)
	sameTree(t, out, tree)

	response, err := http.Get(strings.TrimSpace(aws("s3", "presign", "s3://aws-cli/tree/a+b=c&d%20e.txt")))
	coop.Must(t, err)
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); string(body) != string(coop.Random("a+b=c&d%20e.txt", 999)) {
		t.Errorf("a presigned URL gave %s: %.200q", response.Status, body)
	}
	aws("s3", "rb", "--force", "s3://aws-cli")
}

func testBoto3(t *testing.T, c *coop.Coop) {
	python := client(t, c, []string{"python3"})
	need.Python(t, "python3", "boto3")
	tree, out := newTree(t), t.TempDir()
	python(filepath.Join("testdata", "roundtrip.py"), tree, out)
	sameTree(t, out, tree)
}

func s3cmdLine(c *coop.Coop, args ...string) []string {
	host := strings.TrimPrefix(c.Env["AWS_ENDPOINT_URL"], "http://")
	return append([]string{"s3cmd", "--config", os.DevNull, "--no-ssl", "--host", host, "--host-bucket", host, "--stop-on-error"}, args...)
}

func testS3cmd(t *testing.T, c *coop.Coop) {
	s3cmd := client(t, c, s3cmdLine(c))
	tree, out := newTree(t), t.TempDir()
	syncs := func() {
		s3cmd("sync", "--delete-removed", tree+"/", "s3://s3cmd/tree/")
		s3cmd("sync", "--delete-removed", "s3://s3cmd/tree/", out+"/")
		sameTree(t, out, tree)
	}
	s3cmd("mb", "s3://s3cmd")
	syncs()
	edit(t, tree)
	syncs()
	s3cmd("mv", "s3://s3cmd/tree/new/file", "s3://s3cmd/moved")
	s3cmd("info", "s3://s3cmd/moved")
	s3cmd("rb", "--recursive", "--force", "s3://s3cmd")
}

func testDuplicity(t *testing.T, c *coop.Coop) {
	duplicity := client(t, c, []string{"duplicity"})
	run := func(args ...string) {
		duplicity(append(args, "--no-encryption", "--num-retries", "1", "--s3-endpoint-url", c.Env["AWS_ENDPOINT_URL"])...)
	}
	const target = "boto3+s3:///duplicity/backups"
	c.Gateway(0).CreateBucket("duplicity")
	tree, out := newTree(t), t.TempDir()
	run("full", tree, target)
	edit(t, tree)
	run("incremental", tree, target)
	run("verify", "--compare-data", target, tree)
	run("restore", target, out)
	sameTree(t, out, tree)
}

func testS3fs(t *testing.T, c *coop.Coop) {
	coop.Need(t, "s3fs", "fusermount")
	fuse, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		t.Skipf("needs FUSE: %v", err)
	}
	fuse.Close()
	s3fs := client(t, c, []string{"s3fs"})
	c.Gateway(0).CreateBucket("s3fs")
	mounted := func(work func(dir string)) {
		dir := t.TempDir()
		s3fs("s3fs", dir, "-o", "use_path_request_style,url="+c.Env["AWS_ENDPOINT_URL"])
		defer coop.Run(t, exec.Command("fusermount", "-u", dir))
		work(dir)
	}
	tree := newTree(t)
	mounted(func(dir string) {
		coop.Must(t, os.CopyFS(filepath.Join(dir, "first"), os.DirFS(tree)))
		coop.Must(t, os.Rename(filepath.Join(dir, "first"), filepath.Join(dir, "tree")))
	})
	mounted(func(dir string) {
		sameTree(t, filepath.Join(dir, "tree"), tree)
		edit(t, filepath.Join(dir, "tree"))
	})
	edit(t, tree)
	mounted(func(dir string) { sameTree(t, filepath.Join(dir, "tree"), tree) })
}

// needVersion is for the fault of a client, which other versions may not have.
func needVersion(t *testing.T, program, version string) {
	coop.Need(t, program)
	if said := coop.Run(t, exec.Command(program, "--version")); !strings.Contains(said, version) {
		t.Skipf("the fault is known of %s, and this is %s", version, said)
	}
}

func TestTheAWSCLIReportsAnUploadToAPausedNode(t *testing.T) {
	needVersion(t, "aws", "aws-cli/2.36.")
	if knownbug.Open(t, "silent-timeout", `exited with 0, and nothing is stored`) {
		return
	}
	c := coop.Start(t)
	gateway, file := c.Gateway(0), filepath.Join(t.TempDir(), "file")
	bucket := gateway.CreateBucket("paused")
	writeFile(t, file, "file", 7_000_000) // more than the kernel takes
	gateway.Pause()
	reported := c.Command("aws", "--endpoint-url", c.Env["AWS_ENDPOINT_URL"], "--cli-read-timeout", "1", "--cli-connect-timeout", "1", "s3", "cp", file, "s3://paused/").Run()
	gateway.Resume()
	if _, err := bucket.Get("file"); err != nil && reported == nil {
		t.Errorf("the cli exited with 0, and nothing is stored: %v", err)
	}
}

// s3cmd's copy is that of `s3cmd modify`, which must work.
func TestS3cmdKeepsAFileThatItMovesOntoItselfWithNewMetadata(t *testing.T) {
	needVersion(t, "s3cmd", "s3cmd version 2.4.")
	if knownbug.Open(t, "clients-own-faults", `the file is gone: .*NoSuchKey`) {
		return
	}
	c := coop.Start(t, "--homes", "3", "--laptops-per-home", "1")
	bucket := c.Gateway(0).CreateBucket("moves")
	coop.Must(t, bucket.Put("folder/file", []byte("the only copy")))
	line := s3cmdLine(c, "mv", "--add-header", "Cache-Control:no-cache", "s3://moves/folder/file", "s3://moves/folder/")
	said, _ := c.Command(line[0], line[1:]...).CombinedOutput() // it may refuse
	if _, err := bucket.Get("folder/file"); err != nil {
		t.Errorf("the file is gone: %v\n%s", err, said)
	}
}

func TestLargeFile(t *testing.T) {
	coop.Need(t, "aws")
	c := coop.Start(t)
	aws := awsCLI(t, c)
	in, out := t.TempDir(), t.TempDir()
	writeFile(t, filepath.Join(in, "large"), "large", *largeBytes)
	aws("s3", "mb", "s3://large")
	start := time.Now()
	aws("s3", "cp", "--no-progress", filepath.Join(in, "large"), "s3://large/large")
	up := time.Since(start)
	aws("s3", "cp", "--no-progress", "s3://large/large", out)
	down := time.Since(start) - up
	sameTree(t, out, in)

	peak, known := c.Gateway(0).PeakMemory()
	var hostPeak int64
	for _, laptop := range c.Hosts() {
		own, _ := laptop.PeakMemory()
		hostPeak = max(hostPeak, own)
	}
	t.Logf("%d bytes: up in %.1f s, down in %.1f s; peak memory %d MB in the gateway, %d MB in a host",
		*largeBytes, up.Seconds(), down.Seconds(), peak/1e6, hostPeak/1e6)
	if known && peak > gatewayMemory {
		t.Errorf("the gateway used %d MB, over %d", peak/1e6, gatewayMemory/1_000_000)
	}
}

// Over TLS clients change payload mode, and each has its own opinion of a self-made certificate.
func TestClientsOverTLS(t *testing.T) {
	t.Parallel()
	coop.Need(t, "aws", "rclone", "restic")
	c := coop.Start(t)
	gateway := c.Gateway(0)
	reconfigure(t, gateway, func(settings *config.Config) { settings.S3TLS = true })
	certificate := filepath.Join(gateway.Dir, s3.CertificateFile)
	c.Env["AWS_ENDPOINT_URL"] = gateway.Control().S3Endpoint
	contains(t, c.Env["AWS_ENDPOINT_URL"], "https://")
	c.Env["RCLONE_CA_CERT"], c.Env["RESTIC_CACERT"] = certificate, certificate
	t.Run("restic", func(t *testing.T) { testRestic(t, c.In(t)) })
	t.Run("rclone", func(t *testing.T) { testRclone(t, c.In(t)) })

	aws := awsCLI(t, c)
	tree, out := newTree(t), t.TempDir()
	aws("--ca-bundle", certificate, "s3", "mb", "s3://tls")
	aws("--ca-bundle", certificate, "s3", "sync", tree, "s3://tls")
	aws("--ca-bundle", certificate, "s3", "sync", "s3://tls", out)
	sameTree(t, out, tree)
}
