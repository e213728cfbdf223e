package disk

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/safefile"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestCacheAndPower(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting needs root")
	}
	const length = 100 << 12
	dir := filepath.Join(t.TempDir(), "disk")
	must(t, os.Mkdir(dir, 0o700))
	d, err := Mount(t.Context(), dir, Laptop)
	must(t, err)
	defer d.Close()
	must(t, os.Mkdir(dir+"/index", 0o700))
	for _, name := range []string{"/block", "/index/file"} {
		must(t, safefile.Write(dir+name, make([]byte, length), 0o600))
	}
	d.SetSlow(true)
	read := func(name string) Work {
		before := d.Work()
		_, err := os.ReadFile(dir + name)
		must(t, err)
		return d.Work().Since(before)
	}

	// Forget drops whole files. The kernel may take a few pages back by itself at any time.
	d.Forget("index", time.Now().Add(-time.Minute))
	if w := read("/block"); w.Read > length/2 {
		t.Errorf("a file that was just written came from the disk: %+v", w)
	}
	d.Forget("index", time.Now())
	if w := read("/index/file"); w.Read > length/2 {
		t.Errorf("a file that was to be kept came from the disk: %+v", w)
	}
	began := time.Now()
	w := read("/block")
	if took := time.Since(began); w.Read < length || w.Seeks == 0 || took < Laptop.Seek {
		t.Errorf("a forgotten file came in %v, with %+v", took, w)
	}

	must(t, os.WriteFile(dir+"/synced", make([]byte, length), 0o600))
	must(t, d.Sync())
	must(t, os.WriteFile(dir+"/unsynced", []byte("lost"), 0o600))
	must(t, d.CutPower())
	if data, err := os.ReadFile(dir + "/unsynced"); len(data) > 0 || err != nil && !errors.Is(err, os.ErrNotExist) {
		t.Errorf("what was never synced outlasted a power cut: %q, %v", data, err)
	}
	if w := read("/synced"); w.Read < length {
		t.Errorf("what was synced did not outlast a power cut: %+v", w)
	}
	if w := read("/index/file"); w.Read < length {
		t.Errorf("the cache outlasted a power cut: %+v", w)
	}
}

// The test runs itself, as a lab whose own thread waits for its disk when it is killed.
func TestAKilledProcessEnds(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting needs root")
	}
	if dir := os.Getenv("DISK_TO_HANG_ON"); dir != "" {
		d, err := Mount(t.Context(), dir, Model{Seek: time.Hour, Flush: time.Hour, Rate: 1})
		must(t, err)
		d.SetSlow(true)
		time.AfterFunc(200*time.Millisecond, func() { fmt.Println("waiting") })
		t.Fatal(safefile.Write(dir+"/file", []byte("data"), 0o600))
	}
	dir := filepath.Join(t.TempDir(), "disk")
	must(t, os.Mkdir(dir, 0o700))
	cmd := exec.Command(os.Args[0], "-test.run", t.Name())
	cmd.Env = append(os.Environ(), "DISK_TO_HANG_ON="+dir)
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	var said string
	if fmt.Fscan(out, &said); said != "waiting" {
		t.Errorf("it said %q", said)
	}
	must(t, cmd.Process.Kill())
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Fatal("it hangs")
	}
}
