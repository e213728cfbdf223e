//go:build unix

package coop

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"keyroute.example/keyroute/internal/need"
)

// Browser starts Chromium, and returns its first tab. It reaches only loopback, which it also knows as rebound.test.
func Browser(t testing.TB, more ...chromedp.ExecAllocatorOption) context.Context {
	need.Programs(t, "chromium")
	options := []chromedp.ExecAllocatorOption{
		chromedp.ExecPath("chromium"), chromedp.WindowSize(1200, 960), chromedp.WSURLReadTimeout(time.Minute),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP rebound.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
	}
	options = slices.Concat(chromedp.DefaultExecAllocatorOptions[:], options, more)
	ctx, cancel := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(cancel)
	ctx, cancel = context.WithTimeout(ctx, 3*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return ctx
}

// Evaluate awaits a script's value in a tab, and returns it as text.
func Evaluate(tab context.Context, script string) (string, error) {
	awaited := "(async () => String(await (" + script + ")))()"
	return chromedp.Run(tab, chromedp.Evaluate[string](awaited, chromedp.EvalAwaitPromise))
}
