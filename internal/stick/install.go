package stick

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
)

const (
	confirmation = "ERASE"
	// leastDisk leaves 3 GB beside the partitions below.
	leastDisk = 8e9
	// partitions are for the boot loader, the system and the node. The node cannot then leave an update without room.
	partitions = ",300MiB,U,%s\n,4GiB,L\n,,L\n"
	dataLabel  = "keyroute-data"
	// dataOptions wait for a laptop that is slow to start. After systemd's own 90 s, the node would stay off until a visit.
	dataOptions = "noatime,nofail,x-systemd.device-timeout=15min"

	// packaging/stick/pack makes these.
	biosLoader = "/usr/lib/keyroute-stick/bios.img"
	bootFiles  = "/usr/lib/keyroute-stick/boot"

	target = "/mnt"
)

// Install erases the laptop once that is confirmed, installs the system that it runs from, and switches off. The checksum
// is what cksum prints first for that system's partition.
func (m Machine) Install(ctx context.Context, checksum string) error {
	found, err := m.confirm(ctx)
	if err != nil {
		return err
	}
	m.Show("Checking the stick.")
	// Linux changes its cached copy of a file system that is mounted, even read-only. So the stick is read directly.
	sum, err := m.output(ctx, "sh", "-c", `dd if="$0" bs=4M iflag=direct status=none | cksum`, found.system.Path)
	if err != nil || !strings.HasPrefix(sum, checksum+" ") {
		return errors.Join(errors.New("the stick is damaged, so nothing was erased. Write it again, or take another"), err)
	}
	if err := m.erase(ctx, found.disks); err != nil {
		return err
	}
	disk := found.disks[0]
	if disk.Size < leastDisk {
		return fmt.Errorf("the laptop is erased, but Keyroute needs a disk of %.0f GB", leastDisk/1e9)
	}
	m.Show("The laptop is erased. Installing Keyroute.")
	name, err := m.copySystem(ctx, found.system, disk)
	if err != nil {
		return fmt.Errorf("the laptop is erased, but Keyroute is not installed: %w", err)
	}
	if _, err := m.Ask(ctx, "The laptop is erased, and Keyroute is installed. Its name is "+name+".",
		"Press Enter to switch off, and then take the stick out. The laptop is ready for any home."); err != nil {
		return err
	}
	return m.run(ctx, []string{"systemctl", "poweroff"})
}

// confirm returns the disks that were on the screen when the word was typed. It asks again if they have changed since.
func (m Machine) confirm(ctx context.Context) (hardware, error) {
	for confirmed := ""; ; {
		found, err := m.findHardware(ctx)
		if err != nil {
			return found, err
		}
		if len(found.disks) > 0 && found.table() == confirmed {
			return found, nil
		}
		line, err := m.Ask(ctx, found.warning()...)
		if err != nil {
			return found, err
		}
		confirmed = ""
		if strings.TrimSpace(line) == confirmation {
			confirmed = found.table()
		}
	}
}

func (h hardware) warning() []string {
	if len(h.disks) == 0 {
		return []string{
			"No disk was found in this laptop. If it has one, set the disk's mode to AHCI in the laptop's own settings.",
			"Press Enter to look again.",
		}
	}
	text := []string{"This makes a Keyroute laptop of this computer. EVERYTHING on these disks will be erased for ever:", h.table()}
	if h.holdsNode() {
		text = append(text, "IT IS A KEYROUTE LAPTOP ALREADY. If it holds members' files, retire it first. "+
			"To run it, take the stick out and start it again.")
	}
	return append(text, "That can take hours. Plug the laptop in, type "+confirmation+" in capitals, and press Enter. "+
		"To leave it as it is, switch it off.")
}

// copySystem returns the laptop's new name.
func (m Machine) copySystem(ctx context.Context, source, disk device) (name string, _ error) {
	parts, err := m.partition(ctx, disk)
	if err != nil {
		return "", err
	}
	boot, system, data := parts[0].Path, parts[1].Path, parts[2].Path
	// Each file system gets an ID of its own, or a laptop would take a stick's for its disk's.
	systemID, noID := m.output(ctx, "cat", "/proc/sys/kernel/random/uuid")
	dataID, noOther := m.output(ctx, "cat", "/proc/sys/kernel/random/uuid")
	if err := errors.Join(noID, noOther); err != nil {
		return "", err
	}
	name = fmt.Sprintf("laptop-%.6s", systemID)
	if err := m.run(ctx,
		[]string{"dd", "if=" + source.Path, "of=" + system, "bs=4M", "iflag=direct", "oflag=direct", "conv=fsync"},
		[]string{"tune2fs", "-O", "^read-only", "-U", systemID, "-L", "keyroute-system", system},
		[]string{"resize2fs", "-f", system},
		[]string{"mkfs.ext4", "-q", "-m", "0", "-U", dataID, "-L", dataLabel, data},
		[]string{"mkfs.vfat", "-F", "32", "-n", "KEYROUTE", boot},
	); err != nil {
		return "", err
	}
	if err := m.writeInto(ctx, system, map[string]string{
		"etc/hostname": name + "\n",
		"etc/fstab": fmt.Sprintf("UUID=%s / ext4 noatime,errors=remount-ro 0 1\nUUID=%s %s ext4 %s 0 2\n",
			systemID, dataID, dataDir, dataOptions),
	}); err != nil {
		return "", err
	}
	// The boot loader comes last, so that an installation that broke off does not start.
	if err := m.writeInto(ctx, boot, map[string]string{"system.cfg": "set uuid=" + systemID + "\n"},
		[]string{"cp", "-r", bootFiles + "/.", target}); err != nil {
		return "", err
	}
	if m.hasUEFI() { // firmware that refuses the entry, or forgets it, looks for the same file by itself
		_, _ = m.output(ctx, "efibootmgr", "--create", "--disk", disk.Path, "--label", "Keyroute", "--loader", `\EFI\BOOT\BOOTX64.EFI`)
	}
	return name, nil
}

func (m Machine) hasUEFI() bool {
	_, err := os.Stat(m.path("/sys/firmware/efi"))
	return err == nil
}

// partition gives the disk the kind of table that this laptop's firmware expects.
func (m Machine) partition(ctx context.Context, disk device) ([]device, error) {
	table := "label: gpt\n" + fmt.Sprintf(partitions, "")
	if !m.hasUEFI() {
		table = "label: dos\n" + fmt.Sprintf(partitions, "*")
		if _, err := m.output(ctx, "dd", "if="+biosLoader, "of="+disk.Path, "conv=fsync"); err != nil {
			return nil, err
		}
	}
	if _, err := m.feed(ctx, table, "sfdisk", "--quiet", "--lock", disk.Path); err != nil {
		return nil, err
	}
	if _, err := m.output(ctx, "udevadm", "settle"); err != nil {
		return nil, err
	}
	listed, err := m.listDevices(ctx, disk.Path)
	if err != nil {
		return nil, err
	}
	if len(listed) != 1 || len(listed[0].Partitions) != strings.Count(partitions, "\n") {
		return nil, errors.New("the disk's new partitions have not appeared")
	}
	return listed[0].Partitions, nil
}

// writeInto mounts a partition while it writes files there, and runs commands.
func (m Machine) writeInto(ctx context.Context, partition string, files map[string]string, commands ...[]string) error {
	if _, err := m.output(ctx, "mount", partition, target); err != nil {
		return err
	}
	var err error
	for name, text := range files {
		err = errors.Join(err, os.WriteFile(m.path(target+"/"+name), []byte(text), 0o644))
	}
	return errors.Join(err, m.run(ctx, commands...), m.run(ctx, []string{"umount", target}))
}
