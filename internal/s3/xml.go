package s3

import (
	"encoding/xml"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"keyroute.example/keyroute/internal/s3/auth"
)

// document builds an XML answer. encoding/xml is not used because it silently replaces the control
// characters and stray bytes that a key may hold, and a listing would then name another object.
type document struct {
	root string
	buf  []byte
}

var documents = sync.Pool{New: func() any { return new(document) }}

func newBareDocument(root string) *document {
	d := documents.Get().(*document)
	d.root, d.buf = root, append(d.buf[:0], xml.Header...)
	d.open(root)
	return d
}

func newDocument(root string) *document {
	d := newBareDocument(root)
	d.buf = append(d.buf[:len(d.buf)-1], ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/">`...)
	return d
}

func (d *document) raw(markup string) { d.buf = append(d.buf, markup...) }
func (d *document) open(name string)  { d.buf = append(append(append(d.buf, '<'), name...), '>') }
func (d *document) close(name string) { d.buf = append(append(append(d.buf, "</"...), name...), '>') }

func (d *document) text(name, value string) {
	d.open(name)
	for i := range len(value) {
		switch c := value[i]; {
		case c == '&':
			d.raw("&amp;")
		case c == '<':
			d.raw("&lt;")
		case c == '>':
			d.raw("&gt;")
		case c < ' ':
			d.buf = append(strconv.AppendUint(append(d.buf, "&#x"...), uint64(c), 16), ';')
		default:
			d.buf = append(d.buf, c)
		}
	}
	d.close(name)
}

// fitsXML reports whether a parser takes the text. An answer that only repeats a name leaves out one that does not.
func fitsXML(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(c rune) bool {
		return c < ' ' && c != '\t' && c != '\n' && c != '\r' || c == 0xfffe || c == 0xffff
	})
}

// key writes a key or a part of one, percent-encoded if the client asked for that.
func (d *document) key(name, value string, encoded bool) {
	if !encoded {
		d.text(name, value)
		return
	}
	d.open(name)
	d.buf = auth.AppendEscaped(d.buf, value, true)
	d.close(name)
}

func (d *document) number(name string, value int64) {
	d.open(name)
	d.buf = strconv.AppendInt(d.buf, value, 10)
	d.close(name)
}

func (d *document) flag(name string, value bool) { d.text(name, strconv.FormatBool(value)) }

// time writes whole seconds, so that a listing agrees with Last-Modified.
func (d *document) time(name string, t time.Time) {
	d.open(name)
	d.buf = t.UTC().AppendFormat(d.buf, time.RFC3339)
	d.buf = append(d.buf[:len(d.buf)-1], ".000Z"...)
	d.close(name)
}

func (d *document) etag(etag string) {
	d.raw("<ETag>&quot;")
	d.raw(etag)
	d.raw("&quot;</ETag>")
}

// owner writes the one owner that a gateway knows: its member.
func (d *document) owner(name string) {
	d.open(name)
	d.raw(ownerFields)
	d.close(name)
}

const (
	ownerID      = "keyroute"
	ownerFields  = "<ID>" + ownerID + "</ID><DisplayName>" + ownerID + "</DisplayName>"
	ownerElement = "<Owner>" + ownerFields + "</Owner>"
)

// send answers with a document, which must not be used again.
func (r *request) send(status int, d *document) {
	r.describe(d)
	r.w.WriteHeader(status)
	_, _ = r.w.Write(d.buf) // a failure breaks the connection, and there is no one left to tell
	documents.Put(d)
}

// describe ends a document, and sets the headers that go with it.
func (r *request) describe(d *document) {
	d.close(d.root)
	header := r.w.Header()
	header.Set("Content-Type", "application/xml")
	header.Set("Content-Length", strconv.Itoa(len(d.buf)))
	confine(header)
}

func (r *request) ok(d *document) error {
	r.send(http.StatusOK, d)
	return nil
}
