//go:build unix

package page

// Firefox does not speak Chromium's protocol. This file drives it by WebDriver BiDi, which it serves itself.

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"golang.org/x/net/websocket"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/need"
	"keyroute.example/keyroute/lab/process"
)

// driverOrigin is what the test's connection calls itself. Firefox takes no other.
const driverOrigin = "http://127.0.0.1"

type object = map[string]any

type firefox struct {
	t      testing.TB
	socket *websocket.Conn
	tab    string
	calls  int
}

// firefoxSettings make every name mean loopback, so that Firefox reaches nothing else.
func firefoxSettings(downloads string) object {
	return object{
		"network.dns.forceResolve": "127.0.0.1", "network.trr.mode": 5, "network.http.http3.enable": false,
		"network.captive-portal-service.enabled": false, "network.connectivity-service.enabled": false,
		"browser.download.folderList": 2, "browser.download.dir": downloads, "pdfjs.disabled": true,
		"browser.download.alwaysOpenPanel": false, "ui.prefersReducedMotion": 1,
	}
}

func newFirefox(t testing.TB, downloads string) browser {
	need.Programs(t, "firefox-esr")
	profile := t.TempDir()
	var settings strings.Builder
	for name, value := range firefoxSettings(downloads) {
		encoded, _ := json.Marshal(value)
		fmt.Fprintf(&settings, "user_pref(%q, %s);\n", name, encoded)
	}
	coop.Must(t, os.WriteFile(filepath.Join(profile, "user.js"), []byte(settings.String()), 0o600))
	command := exec.Command("firefox-esr", "--headless", "--no-remote", "--profile", profile,
		"--remote-debugging-port", "0", "--remote-allow-origins", driverOrigin)
	command.Env = append(os.Environ(), "HOME="+profile)
	running, err := process.Start(command, filepath.Join(profile, "log"), (*exec.Cmd).Start)
	coop.Must(t, err)
	t.Cleanup(func() { running.End(syscall.SIGTERM) })

	f := &firefox{t: t}
	coop.Eventually(t, 2*time.Minute, func() error {
		var server struct {
			Port int `json:"ws_port"`
		}
		text, err := os.ReadFile(filepath.Join(profile, "WebDriverBiDiServer.json"))
		if err != nil {
			return err
		}
		if err := json.Unmarshal(text, &server); err != nil {
			return err
		}
		f.socket, err = websocket.Dial(fmt.Sprintf("ws://127.0.0.1:%d/session", server.Port), "", driverOrigin)
		return err
	})
	t.Cleanup(func() { f.socket.Close() })
	wishes := object{"acceptInsecureCerts": true, "unhandledPromptBehavior": object{"default": "accept"}}
	coop.Must(t, f.call("session.new", object{"capabilities": object{"alwaysMatch": wishes}}, nil))
	coop.Must(t, f.call("session.subscribe", object{"events": []string{"log.entryAdded"}}, nil))
	var made struct{ Context string }
	coop.Must(t, f.call("browsingContext.create", object{"type": "tab"}, &made))
	f.tab = made.Context
	coop.Must(t, f.resize(1200, 800))
	return f
}

// isGuarding reports whether an error only says that the browser has kept a stored file or another site in bounds.
func isGuarding(text string) bool {
	return strings.Contains(text, "Cross-Origin") || strings.Contains(text, "/favicon.ico")
}

// call also takes the events that have come since the last.
func (f *firefox) call(method string, params object, result any) error {
	f.calls++
	if err := f.socket.SetDeadline(time.Now().Add(2 * time.Minute)); err != nil {
		return err
	}
	if err := websocket.JSON.Send(f.socket, object{"id": f.calls, "method": method, "params": params}); err != nil {
		return err
	}
	for {
		var message struct {
			ID             int
			Error, Message string
			Result         json.RawMessage
			Params         struct{ Type, Level, Text string }
		}
		if err := websocket.JSON.Receive(f.socket, &message); err != nil {
			return err
		}
		switch {
		case message.Params.Type == "javascript" && message.Params.Level == "error" && !isGuarding(message.Params.Text):
			f.t.Errorf("the browser says: %s", message.Params.Text)
		case message.ID != f.calls:
		case message.Error != "":
			return fmt.Errorf("%s: %s: %s", method, message.Error, message.Message)
		case result == nil:
			return nil
		default:
			return json.Unmarshal(message.Result, result)
		}
	}
}

func (f *firefox) navigate(link string) error {
	return f.call("browsingContext.navigate", object{"context": f.tab, "url": link, "wait": "complete"}, nil)
}

func (f *firefox) reload() error {
	return f.call("browsingContext.reload", object{"context": f.tab, "wait": "complete"}, nil)
}

// remoteValue has a Value if it is text, and a SharedID if it is an element.
type remoteValue struct {
	Value    any
	SharedID string
}

func (f *firefox) run(expression string) (remoteValue, error) {
	var outcome struct {
		Result           remoteValue
		ExceptionDetails *struct{ Text string }
	}
	params := object{"expression": expression, "target": object{"context": f.tab}, "awaitPromise": true}
	err := f.call("script.evaluate", params, &outcome)
	if outcome.ExceptionDetails != nil {
		err = errors.New(outcome.ExceptionDetails.Text)
	}
	return outcome.Result, err
}

func (f *firefox) evaluate(script string) (string, error) {
	result, err := f.run("(async () => String(await (" + script + ")))()")
	text, _ := result.Value.(string)
	return text, err
}

func (f *firefox) resize(width, height int64) error {
	viewport := object{"width": width, "height": height}
	return f.call("browsingContext.setViewport", object{"context": f.tab, "viewport": viewport}, nil)
}

func (f *firefox) perform(source string, actions []object) error {
	sources := []object{{"type": source, "id": source, "actions": actions}}
	return f.call("input.performActions", object{"context": f.tab, "actions": sources}, nil)
}

func (f *firefox) clickAt(x, y float64) error {
	return f.perform("pointer", []object{
		{"type": "pointerMove", "x": int(x), "y": int(y)},
		{"type": "pointerDown", "button": 0},
		{"type": "pointerUp", "button": 0},
	})
}

// driverKeys are WebDriver's codes for the keys of package kb.
var driverKeys = map[string]string{
	kb.Tab: "\ue004", kb.Enter: "\ue006", kb.Escape: "\ue00c", kb.End: "\ue010", kb.ArrowRight: "\ue014",
	kb.ArrowDown: "\ue015", kb.Delete: "\ue017", kb.F2: "\ue032",
}

func (f *firefox) press(keys string) error {
	var actions []object
	for key := range strings.SplitSeq(keys, "") {
		key = cmp.Or(driverKeys[key], key)
		actions = append(actions, object{"type": "keyDown", "value": key}, object{"type": "keyUp", "value": key})
	}
	return f.perform("key", actions)
}

func (f *firefox) give(field string, paths []string) error {
	element, err := f.run(field)
	if err != nil {
		return err
	}
	params := object{"context": f.tab, "element": object{"sharedId": element.SharedID}, "files": paths}
	return f.call("input.setFiles", params, nil)
}

func (f *firefox) choose(paths []string) error {
	return f.give(`document.querySelector("input[type=file]")`, paths)
}

// WebDriver cannot drag from outside the window. So the files come by a field, and a script makes the event.
func (f *firefox) drop(x, y float64, paths []string) error {
	const field = `window.dragged = document.body.appendChild(
		Object.assign(document.createElement("input"), {type: "file", multiple: true, hidden: true}))`
	if err := f.give(field, paths); err != nil {
		return err
	}
	_, err := f.run(fmt.Sprintf(`{
		const dataTransfer = new DataTransfer()
		for (const file of dragged.files) dataTransfer.items.add(file)
		dragged.remove()
		document.elementFromPoint(%g, %g).dispatchEvent(new DragEvent("drop", {dataTransfer, bubbles: true}))
	}`, x, y))
	return err
}

func (f *firefox) screenshot() ([]byte, error) {
	var shot struct{ Data []byte }
	err := f.call("browsingContext.captureScreenshot", object{"context": f.tab}, &shot)
	return shot.Data, err
}
