package main

import (
	"context"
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
			err := limitStop(t.Context(), func(stopping func()) error {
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

func TestAStartThatHangsCanBeStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := limitStop(ctx, func(func()) error { time.Sleep(time.Hour); return nil }); !errors.Is(err, errStopHung) {
			t.Error(err)
		}
		time.Sleep(time.Hour)
	})
}
