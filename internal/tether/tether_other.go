//go:build !linux && !windows

package tether

import "syscall"

func attributes() *syscall.SysProcAttr { return nil }
