package main

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// exactLayout is one word for a shell, and means the same in any time zone.
const exactLayout = "2006-01-02T15:04:05.000Z07:00"

var (
	agoPattern = regexp.MustCompile(`^(\d{1,4}) ?([a-z]+?)s?(?: ago)?$`)
	agoUnits   = map[string]time.Duration{
		"s": time.Second, "sec": time.Second, "second": time.Second,
		"m": time.Minute, "min": time.Minute, "minute": time.Minute,
		"h": time.Hour, "hour": time.Hour,
		"d": 24 * time.Hour, "day": 24 * time.Hour,
		"w": 7 * 24 * time.Hour, "week": 7 * 24 * time.Hour,
	}
)

func exactTime(t time.Time) string { return t.Local().Format(exactLayout) }

// parseTime reads a time as a person types it. One with no zone is in now's, and one with no date is on now's day.
func parseTime(typed string, now time.Time) (time.Time, error) {
	text := strings.Join(strings.Fields(strings.ToLower(typed)), " ")
	if text == "now" {
		return now, nil
	}
	if match := agoPattern.FindStringSubmatch(text); match != nil && agoUnits[match[2]] != 0 {
		n, _ := strconv.Atoi(match[1]) // it has four digits at most
		return now.Add(-time.Duration(n) * agoUnits[match[2]]), nil
	}
	if clock, yesterday := strings.CutPrefix(text, "yesterday "); yesterday {
		text = now.AddDate(0, 0, -1).Format(time.DateOnly) + " " + clock
	} else if !strings.Contains(text, "-") {
		text = now.Format(time.DateOnly) + " " + text
	}
	text = strings.Replace(strings.ToUpper(text), "T", " ", 1)
	for _, layout := range []string{time.DateTime + "Z07:00", time.DateTime, "2006-01-02 15:04", time.DateOnly} {
		if t, err := time.ParseInLocation(layout, text, now.Location()); err == nil {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a time. Give one such as 14:30, \"yesterday 14:30\", "+
		"\"2027-03-01 14:30\" or \"3 days ago\", or copy one from `keyroute history`", typed)
}
