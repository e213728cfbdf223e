package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"

	"golang.org/x/sys/unix"
)

// isMountRoot also knows a folder that is mounted from elsewhere on the same disk.
func isMountRoot(folder string) bool {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, folder, 0, 0, &stat)
	return err == nil && stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

// shareAddress matches the source of a mount by SMB, NFS or SSH.
var shareAddress = regexp.MustCompile(`^(//|[^/]+:)`)

// volumeAt asks findmnt for the serial number, which only root and udev can read from a disk.
func volumeAt(ctx context.Context, folder string) (v volume) {
	var stat unix.Statx_t
	boot, unread := os.ReadFile("/proc/sys/kernel/random/boot_id")
	err := unix.Statx(unix.AT_FDCWD, folder, 0, unix.STATX_MNT_ID_UNIQUE, &stat)
	if err == nil && unread == nil && stat.Mask&unix.STATX_MNT_ID_UNIQUE != 0 {
		v.Mount = fmt.Sprintf("%.36s %d", boot, stat.Mnt_id)
	}
	var found struct {
		Filesystems []struct{ UUID, Source, FSRoot string }
	}
	said, err := exec.CommandContext(ctx, "findmnt", "--json", "--output=UUID,SOURCE,FSROOT", "--mountpoint", folder).Output()
	if err != nil || json.Unmarshal(said, &found) != nil || len(found.Filesystems) == 0 {
		return v
	}
	switch top := found.Filesystems[len(found.Filesystems)-1]; {
	case top.UUID != "" && top.FSRoot != "/":
		v.Serial = top.UUID + top.FSRoot
	case top.UUID != "":
		v.Serial = top.UUID
	case shareAddress.MatchString(top.Source):
		v.Serial = top.Source
	}
	return v
}
