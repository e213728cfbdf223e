package main

import (
	"testing"
	"time"
)

func TestTimesAreReadAsPeopleTypeThem(t *testing.T) {
	zone := time.FixedZone("", 3600)
	now := time.Date(2027, 3, 10, 12, 0, 0, 0, zone)
	for typed, want := range map[string]time.Time{
		"now":                           now,
		"9:30":                          time.Date(2027, 3, 10, 9, 30, 0, 0, zone),
		" Yesterday  23:15:07":          time.Date(2027, 3, 9, 23, 15, 7, 0, zone),
		"2027-03-01":                    time.Date(2027, 3, 1, 0, 0, 0, 0, zone),
		"2027-03-01T14:30":              time.Date(2027, 3, 1, 14, 30, 0, 0, zone),
		"2027-03-01T14:30:05.123-05:00": time.Date(2027, 3, 1, 19, 30, 5, 123e6, time.UTC),
		exactTime(now):                  now,
		"3 days ago":                    now.Add(-72 * time.Hour),
		"1 hour ago":                    now.Add(-time.Hour),
		"90s":                           now.Add(-90 * time.Second),
		"5m":                            now.Add(-5 * time.Minute),
	} {
		if got, err := parseTime(typed, now); err != nil || !got.Equal(want) {
			t.Errorf("%q is %v, %v; want %v", typed, got, err, want)
		}
	}
	for _, typed := range []string{"", "3", "yesterday", "25:00", "1 month ago", "03/01/2027", "-2h"} {
		if got, err := parseTime(typed, now); err == nil {
			t.Errorf("%q is taken for %v", typed, got)
		}
	}
}
