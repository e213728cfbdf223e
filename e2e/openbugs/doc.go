// Package openbugs shows open bugs on real processes, each with the script of the model tester who found it.
// scripts/known-bugs runs them. When a bug is fixed, a test beside the fix takes the place of its script.
package openbugs
