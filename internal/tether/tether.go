// Package tether has the system end a child process when this one ends, even if this one is killed outright.
package tether

import "syscall"

// Attributes are those to start such a child with. On Windows, every child that starts later is tethered too.
// macOS has no way to do it.
func Attributes() *syscall.SysProcAttr { return attributes() }
