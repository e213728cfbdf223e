package console

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/roster/statement"
)

// Size is disk space in bytes, which reads and prints as text such as "300 GB".
type Size int64

var (
	sizeForm  = regexp.MustCompile(`^(\d+(?:\.\d+)?)\s*([mgt]i?)b?$`)
	sizeUnits = map[string]float64{"m": 1e6, "g": 1e9, "t": 1e12, "mi": 1 << 20, "gi": 1 << 30, "ti": 1 << 40}
)

// UnmarshalText reads a size. It needs a unit: a bare 300 is never meant as bytes.
func (s *Size) UnmarshalText(text []byte) error {
	if parts := sizeForm.FindStringSubmatch(strings.ToLower(strings.TrimSpace(string(text)))); parts != nil {
		number, _ := strconv.ParseFloat(parts[1], 64)
		if bytes := number * sizeUnits[parts[2]]; bytes >= api.MinCapacity && bytes <= statement.MaxCapacity {
			*s = Size(bytes)
			return nil
		}
	}
	return fmt.Errorf("%q is not a size from 1MB to 100TB: write it like 300GB or 1.5TB", text)
}

func (s Size) String() string {
	switch {
	case s >= 1e12:
		return fmt.Sprintf("%.4g TB", float64(s)/1e12)
	case s >= 1e9:
		return fmt.Sprintf("%.4g GB", float64(s)/1e9)
	case s >= 1e6:
		return fmt.Sprintf("%.4g MB", float64(s)/1e6)
	case s >= 1e3:
		return fmt.Sprintf("%.4g kB", float64(s)/1e3)
	default:
		return fmt.Sprintf("%d B", int64(s))
	}
}
