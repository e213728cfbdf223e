package status

import (
	"cmp"

	"github.com/dustin/go-humanize"
)

func size(bytes int64) string { return humanize.Bytes(uint64(max(bytes, 0))) }

func comma(n int64) string { return humanize.Comma(n) }

func plural[N int | int64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(n)) + " " + noun
}

// roughly gives a time in the largest unit of which it has at least two.
func roughly(seconds int64) string {
	for _, unit := range []struct {
		name    string
		seconds int64
	}{{"day", 86400}, {"hour", 3600}, {"minute", 60}} {
		if seconds >= 2*unit.seconds {
			return plural((seconds+unit.seconds/2)/unit.seconds, unit.name)
		}
	}
	return plural(cmp.Or(seconds, 1), "second")
}
