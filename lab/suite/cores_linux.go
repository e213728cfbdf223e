package main

import (
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// ownCores are those on which this process may run.
func ownCores() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// pinned returns a command line that runs argv, and all that it starts, on these cores.
func pinned(cores []int, argv []string) []string {
	var list []string
	for _, core := range cores {
		list = append(list, strconv.Itoa(core))
	}
	return append([]string{"taskset", "--cpu-list", strings.Join(list, ",")}, argv...)
}
