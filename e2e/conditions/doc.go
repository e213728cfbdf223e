// Package conditions tests conditional writes on real processes.
package conditions
