// Package upgrades tests, with real processes, how releases are built, installed and rolled out.
package upgrades
