package stick

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
)

// device is a disk or a partition, as lsblk reports it.
type device struct {
	Path       string   `json:"name"`
	Kind       string   `json:"type"`
	Size       int64    `json:"size"`
	Model      string   `json:"model"`
	Bus        string   `json:"tran"`
	Removable  bool     `json:"rm"`
	Label      string   `json:"label"`
	Mount      string   `json:"mountpoint"`
	Partitions []device `json:"children"`
}

// hardware is what the installer reads from and writes to.
type hardware struct {
	system device   // the stick's partition from which this runs
	disks  []device // inside the laptop, the largest first
}

func (m Machine) listDevices(ctx context.Context, only ...string) ([]device, error) {
	command := []string{"lsblk", "--json", "--bytes", "--paths", "--output", "NAME,TYPE,SIZE,MODEL,TRAN,RM,LABEL,MOUNTPOINT"}
	text, err := m.output(ctx, append(command, only...)...)
	if err != nil {
		return nil, err
	}
	var list struct {
		Devices []device `json:"blockdevices"`
	}
	err = json.Unmarshal([]byte(text), &list)
	return list.Devices, err
}

func (m Machine) findHardware(ctx context.Context) (found hardware, _ error) {
	devices, err := m.listDevices(ctx)
	if err != nil {
		return found, err
	}
	for _, d := range devices {
		if i := slices.IndexFunc(d.Partitions, func(p device) bool { return p.Mount == "/" }); i >= 0 {
			found.system = d.Partitions[i]
		} else if d.isInside() {
			found.disks = append(found.disks, d)
		}
	}
	if found.system.Path == "" {
		return found, errors.New("the stick cannot be told from the laptop's disks")
	}
	slices.SortStableFunc(found.disks, func(a, b device) int { return cmp.Compare(b.Size, a.Size) })
	return found, nil
}

// isInside leaves out what a volunteer may have plugged in. It also leaves out the small areas in which a soldered disk
// keeps firmware, which hold no files and refuse writes.
func (d device) isInside() bool {
	isFirmware := strings.HasPrefix(d.Path, "/dev/mmcblk") && strings.Contains(d.Path, "boot")
	return d.Kind == "disk" && d.Size > 0 && d.Bus != "usb" && !d.Removable && !isFirmware
}

func (d device) String() string {
	return fmt.Sprintf("%.4g GB, %s", math.Round(float64(d.Size)/1e8)/10, printable(cmp.Or(strings.TrimSpace(d.Model), d.Path)))
}

func (d device) labels() (labels []string) {
	for _, part := range append([]device{d}, d.Partitions...) {
		if part.Label != "" {
			labels = append(labels, printable(part.Label))
		}
	}
	return labels
}

// table lists the disks, and the names of what is on them.
func (h hardware) table() string {
	var rows []string
	for _, disk := range h.disks {
		rows = append(rows, "    "+disk.String())
		if labels := disk.labels(); len(labels) > 0 {
			rows = append(rows, fmt.Sprintf("      with %.50s", strings.Join(labels, ", ")))
		}
	}
	return strings.Join(rows, "\n")
}

func (h hardware) holdsNode() bool {
	return slices.ContainsFunc(h.disks, func(d device) bool { return slices.Contains(d.labels(), dataLabel) })
}
