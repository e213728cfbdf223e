package config

import "math"

// MaxLendGB is more than the volumes that one device may keep can fill.
const MaxLendGB = 2000

// LendBytes is LendGB in bytes.
func (c Config) LendBytes() int64 { return int64(math.Round(c.LendGB * 1e9)) }
