package main

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStopThatHangsEndsTheProgram(t *testing.T) {
	for takes, want := range map[time.Duration]error{stopPatience - time.Second: io.EOF, time.Hour: errStopHung} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := limitStop(func(stopping func()) error {
				time.Sleep(time.Hour)
				stopping()
				time.Sleep(takes)
				return io.EOF
			})
			if took := time.Since(began) - time.Hour; !errors.Is(err, want) || took != min(takes, stopPatience) {
				t.Errorf("a stop that takes %v ends after %v with %v", takes, took, err)
			}
			time.Sleep(takes)
		})
	}
}
