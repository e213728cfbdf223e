package status

import (
	"embed"
	"net/http"
)

// PagePath is where Page must be mounted.
const PagePath = "/page/"

//go:embed page
var pageFiles embed.FS

// Page serves the status page's files. They are the same on every node and hold no secret: the page reads a
// token from its URL's fragment, which browsers never send, and fetches a Report with it. There is no cookie
// for another site's request to ride on.
func Page() http.Handler {
	files := http.FileServerFS(pageFiles)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", "default-src 'none'; script-src 'self'; style-src 'self'; "+
			"connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "+
			"require-trusted-types-for 'script'")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("X-Content-Type-Options", "nosniff")
		files.ServeHTTP(w, r)
	})
}
