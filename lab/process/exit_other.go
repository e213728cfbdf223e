//go:build unix && !linux

package process

func awaitExit(int) {}
