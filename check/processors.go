//go:build linux

package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// watchProcessors measures how busy the allowed processors are, and how late the checker's own timers fire.
func watchProcessors() (report func() string) {
	var allowed unix.CPUSet
	must(unix.SchedGetaffinity(0, &allowed))
	sample := func() (busy, all float64) {
		data, _ := os.ReadFile("/proc/stat")
		for line := range strings.Lines(string(data)) {
			fields := strings.Fields(line)
			if n, err := strconv.Atoi(
				strings.TrimPrefix(fields[0], "cpu"),
			); err == nil &&
				allowed.IsSet(n) {
				for i, field := range fields[1:9] {
					ticks, _ := strconv.ParseFloat(field, 64)
					all += ticks
					if i != 3 && i != 4 { // idle, and waiting for the disk
						busy += ticks
					}
				}
			}
		}
		return busy, all
	}
	var late, full, seconds atomic.Int64
	firstBusy, firstAll := sample()
	go func() {
		for busy, all := sample(); ; seconds.Add(1) {
			for range 20 {
				began := time.Now()
				time.Sleep(50 * time.Millisecond)
				late.Store(max(late.Load(), time.Since(began).Milliseconds()-50))
			}
			b, a := sample()
			if (b-busy)/(a-all) > 0.95 {
				full.Add(1)
			}
			busy, all = b, a
		}
	}()
	return func() string {
		busy, all := sample()
		return fmt.Sprintf(
			"processors: %.0f%% busy, and saturated in %d of %d s; the checker's timers were up to %d ms late",
			100*(busy-firstBusy)/(all-firstAll),
			full.Load(),
			seconds.Load(),
			late.Load(),
		)
	}
}
