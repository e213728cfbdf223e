// Package notices tests that real nodes tell the right member what needs them, and how much space there is.
package notices
