// Package smart asks Linux what a machine's disks say of their own health. It goes through UDisks, which desktops have, as
// to ask a disk itself takes root.
package smart

import (
	"context"
	"slices"

	"github.com/godbus/dbus/v5"
)

const (
	service, root = "org.freedesktop.UDisks2", "/org/freedesktop/UDisks2"
	// Old disks run for years with a few bad sectors, and a disk's own verdict often comes too late. This lies between.
	manyBadSectors = 100
)

type properties = map[string]dbus.Variant

// Failing reports whether any disk that is not removable expects to fail.
func Failing(ctx context.Context) (bool, error) {
	bus, err := dbus.ConnectSystemBus(dbus.WithContext(ctx))
	if err != nil {
		return false, err
	}
	defer bus.Close()
	var objects map[dbus.ObjectPath]map[string]properties
	err = bus.Object(service, root).CallWithContext(ctx, "org.freedesktop.DBus.ObjectManager.GetManagedObjects", 0).Store(&objects)
	for _, object := range objects {
		if !value[bool](object[service+".Drive"], "MediaRemovable") && isFailing(object) {
			return true, nil
		}
	}
	return false, err
}

func isFailing(drive map[string]properties) bool {
	ata := drive[service+".Drive.Ata"]
	isLasting := func(warning string) bool { return warning != "temperature" }
	return value[bool](ata, "SmartFailing") || value[int32](ata, "SmartNumAttributesFailing") > 0 ||
		value[int64](ata, "SmartNumBadSectors") >= manyBadSectors ||
		slices.ContainsFunc(value[[]string](drive[service+".NVMe.Controller"], "SmartCriticalWarning"), isLasting)
}

// value is zero for a property that a drive lacks.
func value[T any](all properties, name string) T {
	v, _ := all[name].Value().(T)
	return v
}
