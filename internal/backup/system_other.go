//go:build !linux && !windows

package backup

import (
	"context"
	"os/exec"
	"regexp"
)

// isMountRoot has nothing to add here, where each mount counts as a disk of its own.
func isMountRoot(string) bool { return false }

var volumeUUID = regexp.MustCompile(`<key>VolumeUUID</key>\s*<string>([^<]+)</string>`)

// volumeAt asks macOS, which makes the UUID of a FAT disk from its serial number.
func volumeAt(ctx context.Context, folder string) volume {
	said, _ := exec.CommandContext(ctx, "/usr/sbin/diskutil", "info", "-plist", folder).Output() // a share has none
	if found := volumeUUID.FindSubmatch(said); found != nil {
		return volume{Serial: string(found[1])}
	}
	return volume{}
}
