//go:build ruleguard

// Package lint has the project's own rules for golangci-lint.
package lint

import "github.com/quasilyte/go-ruleguard/dsl"

// cmp.Or reads like "stop at the first error", but Go runs all its arguments. So no later one may be a step, but for
// a Close, which must always run. Those that only make or look up an error do nothing.
func orOfSteps(m dsl.Matcher) {
	m.Match(
		`cmp.Or($err, $step($*_), $*_)`,
		`cmp.Or($err, $*_, $step($*_))`,
	).
		Where(m["err"].Type.Is("error") &&
			!m["step"].Text.Matches(`^(errors\.New|fmt\.Errorf|context\.Cause|cmp\.Or|Explain|.*\.Err|.*\.Close)$`)).
		Report("cmp.Or runs $step even after an error: use if statements")
}
