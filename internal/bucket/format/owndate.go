package format

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// OwnDateAttribute holds the date of the file that an object was made from. rclone and s3fs write Unix seconds there,
// perhaps with a fraction.
const OwnDateAttribute = "x-amz-meta-mtime"

// An own date lies between the years 1601, where Windows begins to count, and 9999.
const firstOwnDate, lastOwnDate = -11_644_473_600, 253_402_214_400

// IsOwnDate reports whether Unix seconds may be a file's date. Zero stands for none.
func IsOwnDate(seconds int64) bool {
	return seconds != 0 && seconds >= firstOwnDate && seconds <= lastOwnDate
}

// OwnDate is in whole Unix seconds, and zero if there is none that can be read.
func (a Attributes) OwnDate() int64 {
	whole, _, _ := strings.Cut(a[OwnDateAttribute], ".")
	seconds, err := strconv.ParseInt(whole, 10, 64)
	if err != nil || !IsOwnDate(seconds) {
		return 0
	}
	return seconds
}

// SetOwnDate writes a date as rclone does. It ignores one that no file can have.
func (a Attributes) SetOwnDate(date time.Time) {
	if !IsOwnDate(date.Unix()) {
		return
	}
	text := strconv.FormatInt(date.Unix(), 10)
	if date.Nanosecond() > 0 && date.Unix() > 0 {
		text += strings.TrimRight(fmt.Sprintf(".%09d", date.Nanosecond()), "0")
	}
	a[OwnDateAttribute] = text
}
