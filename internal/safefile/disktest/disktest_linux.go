package disktest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"keyroute.example/keyroute/internal/need"
)

// Image is a file that holds a disk.
type Image struct {
	t       *testing.T
	path    string
	program string // that mounts it
}

// Ext4 makes an empty disk.
func Ext4(t *testing.T, megabytes int64) Image {
	return format(t, megabytes, "mount", "mkfs.ext4", "-q", "-m", "0", "-b", "4096")
}

// serials numbers the exFAT disks. mkfs.exfat takes a number from the clock, which gives one in a thousand the last one's.
var serials atomic.Uint32

// ExFAT makes one as sticks and cards are, with no links, no dates of birth, and no difference between a and A.
func ExFAT(t *testing.T, megabytes int64) Image {
	t.Helper()
	image := format(t, megabytes, "mount.exfat-fuse", "mkfs.exfat")
	image.must(exec.Command("tune.exfat", "-I", fmt.Sprint(serials.Add(1)), image.path).Run())
	return image
}

func format(t *testing.T, megabytes int64, mounts string, formats ...string) Image {
	t.Helper()
	need.Programs(t, "losetup", mounts, formats[0])
	image := Image{t, filepath.Join(t.TempDir(), "image"), mounts}
	image.must(os.WriteFile(image.path, nil, 0o600))
	image.must(os.Truncate(image.path, megabytes<<20))
	image.must(exec.Command(formats[0], append(formats[1:], image.path)...).Run())
	return image
}

// Mount plugs the disk in, until the test ends or eject is called.
func (i Image) Mount(at string) (eject func()) {
	i.t.Helper()
	i.must(os.MkdirAll(at, 0o700))
	said, err := exec.Command("losetup", "--find", "--show", i.path).Output()
	if err != nil {
		i.t.Skip("needs a loop device: ", err)
	}
	device := strings.TrimSpace(string(said))
	err = exec.Command(i.program, device, at).Run()
	i.must(exec.Command("losetup", "--detach", device).Run()) // which takes effect once it is unmounted
	if err != nil {
		i.t.Skip("needs to mount a disk: ", err)
	}
	eject = sync.OnceFunc(func() {
		if syscall.Unmount(at, 0) != nil {
			i.must(syscall.Unmount(at, syscall.MNT_DETACH))
		}
	})
	i.t.Cleanup(eject)
	return eject
}

func (i Image) must(err error) {
	i.t.Helper()
	if err != nil {
		i.t.Fatal(err)
	}
}
