package main

// AfterApply has nothing to do, as new files take their rights from the directory.
func (dirFlag) AfterApply() error { return nil }
