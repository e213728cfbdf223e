// Package steer holds a cooperative open in emulated homes, for other programs to use and to harm.
package steer
