package stick

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

var (
	large = device{Path: "/dev/sdb", Size: 8e9 + 512, Model: "Spinner", Partitions: []device{{Label: "Win\x1b[2Jdows"}}}
	small = device{Path: "/dev/sda", Size: 3e8}
)

func TestOnlyTheWordErases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLaptop(t, large)
		cut := l.start(Machine.Install, checksum)
		l.press("", "yes", "erase", "ERASE it", "ERAS")
		l.shows("EVERYTHING", "8 GB, Spinner", "dows")

		// A disk that was not on the screen has not been agreed to.
		l.plug(small)
		l.press("ERASE")
		l.shows("Spinner", "/dev/sda", "type ERASE")
		cut()
		l.fails("")
		l.wantRuns(len(l.commands("")), "lsblk")
	})
}

func TestEveryDiskInsideIsErasedAndNoOther(t *testing.T) {
	for label, hasUEFI := range map[string]bool{"label: dos": false, "label: gpt": true} {
		synctest.Test(t, func(t *testing.T) {
			l := newLaptop(t, small, large, device{Path: "/dev/spare-usb", Size: 1, Bus: "usb"},
				device{Path: "/dev/spare-card", Size: 1, Removable: true}, device{Path: "/dev/mmcblk0boot0", Size: 1})
			if hasUEFI {
				l.must(os.MkdirAll(l.path("/sys/firmware/efi"), 0o700))
			}
			l.start(Machine.Install, checksum)
			l.press("ERASE")
			l.shows("Keyroute is installed", strings.TrimSpace(l.read(target+"/etc/hostname")))
			if left := l.left(large) + l.left(small); left > 0 {
				t.Errorf("%d of the donor's bytes are left", left)
			}
			l.wantRuns(0, "spare")
			l.wantRuns(0, "mmcblk")
			l.wantRuns(2, "/dev/stick") // to check it, and to copy it
			l.wantRuns(1, "if=/dev/stick2 of=/dev/sdbp2")
			l.wantRuns(1, label)
			id := strings.TrimSpace(strings.TrimPrefix(l.read(target+"/system.cfg"), "set uuid="))
			l.wantRuns(1, "-U "+id)
			if fstab := l.read(target + "/etc/fstab"); !strings.HasPrefix(fstab, "UUID="+id+" / ") {
				t.Errorf("it starts from %s, and mounts %s", id, fstab)
			}
			l.wantRuns(0, "poweroff")
			l.press("")
			l.must(<-l.ended)
			l.wantRuns(1, "poweroff")
		})
	}
}

func TestADiskThatKeepsBytesIsNeverCalledErased(t *testing.T) {
	for _, failure := range []error{errors.New("input/output error"), nil} { // the second drops a write silently
		synctest.Test(t, func(t *testing.T) {
			l := newLaptop(t, large, small)
			l.instead["blkdiscard --force --zeroout --offset 536870912 "] = answering("", failure)
			l.start(Machine.Install, checksum)
			l.press("ERASE")
			l.fails("Spinner is faulty, and SOME OF THE DONOR'S FILES MAY BE LEFT")
			if l.left(large) != 2 || l.left(small) != 0 {
				t.Errorf("%d and %d bytes are left, and not only those of the one step", l.left(large), l.left(small))
			}
			l.wantRuns(0, "sfdisk")
		})
	}
}

func TestWhatCannotBeInstalledSaysWhy(t *testing.T) {
	for want, prepare := range map[string]func(*laptop){
		"the stick is damaged, so nothing was erased": func(l *laptop) { l.instead["sh"] = answering(checksum+"5 6", nil) },
		"erased, but Keyroute needs a disk of 8 GB":   func(l *laptop) { l.device(large.Path).Bus = "usb" },
		"erased, but Keyroute is not installed: full": func(l *laptop) { l.instead["resize2fs"] = answering("full", os.ErrInvalid) },
		"the stick cannot be told":                    func(l *laptop) { l.devices[0].Partitions = nil },
	} {
		synctest.Test(t, func(t *testing.T) {
			l := newLaptop(t, large, small)
			prepare(l)
			l.start(Machine.Install, checksum)
			if l.screen() != "" {
				l.press("ERASE")
			}
			l.fails(want)
			if isErased := l.left(small) == 0; isErased != strings.HasPrefix(want, "erased") {
				t.Errorf("%s, and erased is %v", want, isErased)
			}
			l.wantRuns(0, bootFiles)
		})
	}
}

// Somebody presses Enter during the hours of erasing, to wake the screen.
func TestAKeyThatIsPressedEarlyAnswersNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLaptop(t, large)
		l.Exec = func(ctx context.Context, in string, out io.Writer, command ...string) error {
			if command[0] == "blkdiscard" {
				time.Sleep(time.Minute)
			}
			return l.exec(ctx, in, out, command...)
		}
		l.start(Machine.Install, checksum)
		l.press("ERASE", "")
		time.Sleep(10 * time.Minute)
		l.shows("Erasing: 33% done. About 20 min to go.")
		time.Sleep(time.Hour)
		l.shows("Press Enter to switch off")
		l.wantRuns(0, "poweroff")
	})
}

func TestALateDiskAndAnEarlierNodeAreShown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLaptop(t)
		l.start(Machine.Install, checksum)
		l.shows("No disk was found")
		l.plug(device{Path: "/dev/sda", Size: 1e6, Partitions: []device{{Label: dataLabel}}})
		l.press("ERASE")
		l.shows("A KEYROUTE LAPTOP ALREADY")
		l.wantRuns(0, "blkdiscard")
	})
}
