package status

// People switch laptops off, and wipe them, when a report says that this is safe. So what could not be seen is never
// taken to be good: each part says what it has found, and only allGood puts those together.

// outcome is what a look came to.
type outcome uint8

const (
	unknown outcome = iota // nobody has looked, or not everything could be seen
	good
	bad
)

// finding is what one part of a node knows. The zero value knows nothing.
type finding struct {
	outcome outcome
	why     string // unless it is good
}

// badIf is for a fault that would have been seen.
func badIf(found bool, why string) finding {
	if found {
		return finding{bad, why}
	}
	return finding{outcome: good}
}

// unknownIf is for something that may be out of sight.
func unknownIf(unseen bool, why string) finding {
	if unseen {
		return finding{unknown, why}
	}
	return finding{outcome: good}
}

// allGood is good only if every finding is, and there is one. Otherwise it is the first that is not.
func allGood(findings ...finding) (all finding) {
	for _, all = range findings {
		if all.outcome != good {
			break
		}
	}
	return all
}
