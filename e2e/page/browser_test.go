//go:build unix

package page

import (
	"context"
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"keyroute.example/keyroute/e2e/coop"
)

var chosenBrowser = flag.String("browser", "chromium", "the browser that uses the page: chromium or firefox")

// browser is one tab, in a browser of its own that reaches only loopback.
type browser interface {
	navigate(link string) error
	reload() error
	// evaluate awaits a script's value, and returns it as text.
	evaluate(script string) (string, error)
	resize(width, height int64) error
	clickAt(x, y float64) error
	// press takes text, and the keys of package kb.
	press(keys string) error
	// choose gives files to the page's field for them.
	choose(paths []string) error
	// drop lets files and folders fall on a point. It does not hover first, which is the hardest case.
	drop(x, y float64, paths []string) error
	screenshot() ([]byte, error)
}

// browsers start one that saves its downloads in a folder. It fails its test if a script throws, or if the page breaks
// its own policy.
var browsers = map[string]func(t testing.TB, downloads string) browser{
	"chromium": func(t testing.TB, downloads string) browser { return newChromium(t, downloads) },
	"firefox":  newFirefox,
}

// inEachBrowser is for a test of something in which browsers are known to differ.
func inEachBrowser(t *testing.T, test func(t *testing.T, c *coop.Coop, p *tab)) {
	t.Parallel()
	for name := range browsers {
		t.Run(name, func(t *testing.T) {
			c, link := demoLink(t)
			test(t, c, tabIn(t, name).visit(link))
		})
	}
}

type chromium struct{ ctx context.Context }

func newChromium(t testing.TB, downloads string, options ...chromedp.ExecAllocatorOption) chromium {
	var listening sync.WaitGroup
	t.Cleanup(listening.Wait)
	c := chromium{coop.Browser(t, options...)}
	coop.Must(t, c.resize(1200, 800))
	messages := chromedp.Console(c.ctx)
	listening.Go(func() {
		for message := range messages {
			breach := strings.Contains(message.Text, "Security Policy") && !strings.Contains(message.URL, "/files/fetch")
			if message.Type == chromedp.ConsoleException || breach {
				t.Errorf("the browser says: %s (%s:%d)", message.Text, message.URL, message.Line+1)
			}
		}
	})
	saving := cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: downloads}
	_, err := chromedp.CallBrowser(c.ctx, cdpbrowser.SetDownloadBehavior, saving)
	coop.Must(t, err)
	return c
}

func (c chromium) navigate(link string) error { return chromedp.Do(c.ctx, chromedp.Navigate(link)) }
func (c chromium) reload() error              { return chromedp.Do(c.ctx, chromedp.Reload()) }
func (c chromium) clickAt(x, y float64) error { return chromedp.Do(c.ctx, chromedp.MouseClickXY(x, y)) }
func (c chromium) press(keys string) error    { return chromedp.Do(c.ctx, chromedp.KeyEvent(keys)) }

func (c chromium) evaluate(script string) (string, error) { return coop.Evaluate(c.ctx, script) }

func (c chromium) resize(width, height int64) error {
	return chromedp.Do(c.ctx, chromedp.EmulateViewport(width, height))
}

func (c chromium) choose(paths []string) error {
	return chromedp.Do(c.ctx, chromedp.SetUploadFiles(chromedp.CSS("input[type=file]"), paths))
}

func (c chromium) drop(x, y float64, paths []string) error {
	data := &input.DragData{Items: []*input.DragDataItem{}, Files: paths, DragOperationsMask: 1}
	for _, step := range []input.DispatchDragEventType{"dragEnter", "drop"} {
		event := input.DispatchDragEventParams{Type: step, X: x, Y: y, Data: data}
		if _, err := chromedp.Call(c.ctx, input.DispatchDragEvent, event); err != nil {
			return fmt.Errorf("%s: %w", step, err)
		}
	}
	return nil
}

func (c chromium) screenshot() ([]byte, error) {
	return chromedp.Run(c.ctx, chromedp.CaptureScreenshot())
}
