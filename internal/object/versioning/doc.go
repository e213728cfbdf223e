// Package versioning has only tests. They run package object's versions and locks over the real index, on a false
// clock.
package versioning
