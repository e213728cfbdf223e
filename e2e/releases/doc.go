// Package releases tests, with real processes, that today's program takes over from each released one.
package releases
