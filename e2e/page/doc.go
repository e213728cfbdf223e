// Package page tests the members' page in a real browser, against real nodes.
//
// With -artifacts, each test leaves screenshots of its screens, wide and narrow.
package page
