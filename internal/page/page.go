// Package page holds the members' page: plain modules that a browser runs as they are. They are the same on every node,
// and hold no secret.
package page

import (
	"embed"
	"net/http"
	"path"
	"strings"
)

// Path is where Handler must be mounted.
const Path = "/app/"

// policy lets the page run only its own files, load nothing from elsewhere, and turn no text into markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src 'self' blob:; " +
	"media-src 'self' blob:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; worker-src 'self'; " +
	"require-trusted-types-for 'script'; trusted-types decoder"

// The decoder is a worker that reads members' photos with two libraries. It alone may run WebAssembly.
const (
	decoderPath   = Path + "decoder/"
	decoderPolicy = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; connect-src 'self'; frame-ancestors 'none'"
)

//go:embed app
var app embed.FS

// Handler serves the page's files.
func Handler() http.Handler {
	files := http.FileServerFS(app)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		if strings.HasPrefix(r.URL.Path, decoderPath) {
			w.Header().Set("Content-Security-Policy", decoderPolicy)
		}
		if path.Ext(r.URL.Path) == ".js" { // Windows' registry may call it text, and a browser then runs no module
			w.Header().Set("Content-Type", "text/javascript; charset=utf-8")
		}
		files.ServeHTTP(w, r)
	})
}
