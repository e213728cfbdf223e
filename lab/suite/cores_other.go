//go:build unix && !linux

package main

import "runtime"

// Only Linux can pin a process, so elsewhere the cores are just counted.
func ownCores() ([]int, error) { return make([]int, runtime.NumCPU()), nil }

func pinned(_ []int, argv []string) []string { return argv }
