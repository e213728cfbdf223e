//go:build !linux

package pages

import "os"

type systemFile struct{ *os.File }
