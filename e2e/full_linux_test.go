package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sys/unix"

	"keyroute.example/keyroute/e2e/coop"
)

// smallDisk returns the path of an empty disk of 40 MiB. It is mounted in a namespace that ends with the test.
func smallDisk(t *testing.T) string {
	at := t.TempDir()
	holder := exec.Command("unshare", "--mount", "sh", "-c", `mount -t tmpfs -o size=40m small "$0" && echo && cat`, at)
	hold, err := holder.StdinPipe()
	coop.Must(t, err)
	mounted, err := holder.StdoutPipe()
	coop.Must(t, err)
	coop.Must(t, holder.Start())
	t.Cleanup(func() {
		hold.Close()
		holder.Wait()
	})
	if _, err := mounted.Read(make([]byte, 1)); err != nil {
		t.Skip("needs root, to mount a disk")
	}
	return fmt.Sprintf("/proc/%d/root%s", holder.Process.Pid, at)
}

// moveToSmallDisk restarts a laptop on a disk that has far less room than it offers.
func (m *machine) moveToSmallDisk() {
	small := smallDisk(m.t)
	m.set(map[string]any{"listen": m.endpoint()})
	m.node.End(unix.SIGTERM)
	coop.Must(m.t, os.CopyFS(small, os.DirFS(m.dir)))
	m.dir = small
	m.start()
}

// takeLastByte is another program that fills the laptop's disk.
func (m *machine) takeLastByte() {
	file, err := os.OpenFile(filepath.Join(m.dir, "download"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	coop.Must(m.t, err)
	defer file.Close()
	if _, err := file.Write(make([]byte, 40<<20)); !errors.Is(err, unix.ENOSPC) {
		m.t.Fatalf("the disk did not fill: %v", err)
	}
}

func TestAFullCooperativeCanReadAndDelete(t *testing.T) {
	v := town(t, 3, 3, time.Hour)
	member, bucket := v.people[0], "photos"
	photo := coop.Random("photo", 500_000)
	member.store(bucket, "kept", photo)
	for _, laptop := range v.laptops {
		laptop.moveToSmallDisk()
	}
	coop.Eventually(t, time.Minute, func() error { return member.put(bucket, "0", photo) })
	stored := 1
	for ; ; stored++ {
		if err := member.put(bucket, fmt.Sprint(stored), photo); err != nil {
			contains(t, err.Error(), "InsufficientStorage")
			break
		}
	}
	client := member.s3()
	readAndDelete := func() {
		t.Helper()
		for range 10 {
			stored--
			key := fmt.Sprint(stored)
			coop.Eventually(t, time.Minute, func() error {
				_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &bucket, Key: &key})
				return err
			})
		}
		member.holds(bucket, "kept", photo)
		member.holds(bucket, fmt.Sprint(stored-1), photo)
	}
	readAndDelete()

	for _, laptop := range v.laptops {
		laptop.crash()
		laptop.takeLastByte()
		laptop.start()
	}
	readAndDelete()
}
