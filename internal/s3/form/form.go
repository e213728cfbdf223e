// Package form reads the HTML form with which a browser uploads an object, and checks it against its policy.
package form

import (
	"errors"
	"io"
	"mime"
	"mime/multipart"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/s3/refusal"
)

// Any web page can send a form, and its signature is among its fields. So those are bounded in size and in time.
const (
	maxFields  = 64 << 10
	fieldsWait = time.Minute
)

var (
	errMalformed = refusal.New(400, "MalformedPOSTRequest", "the body is not well-formed multipart/form-data")
	errTooLong   = refusal.New(400, "MaxPostPreDataLengthExceededError", "the fields before the file are over 64 KiB")
)

// Form is a form that has been read as far as its file.
type Form struct {
	// Fields are those before the file, by lower-case name. As on S3, any that follow it are ignored.
	Fields map[string]string

	body  *body
	parts *multipart.Reader
	file  io.Reader
	read  int64
	sizes sizeRange
}

// Boundary returns what separates the fields of a body with this Content-Type. It is empty if that is no form's.
func Boundary(contentType string) string {
	kind, parameters, err := mime.ParseMediaType(contentType)
	if err != nil || kind != "multipart/form-data" {
		return ""
	}
	return parameters["boundary"]
}

// Open reads the fields.
func Open(source io.Reader, boundary string) (*Form, error) {
	f := &Form{Fields: map[string]string{}, body: &body{source: source, began: time.Now()}}
	f.parts = multipart.NewReader(f.body, boundary)
	for f.file == nil {
		if err := f.readField(); err != nil {
			return nil, err
		}
	}
	f.body.atFile = true
	return f, nil
}

func (f *Form) readField() error {
	part, err := f.parts.NextRawPart()
	if errors.Is(err, io.EOF) {
		return Missing("file")
	}
	if err != nil {
		return explain(err)
	}
	name := strings.ToLower(part.FormName())
	if name == "file" {
		f.file = part
		return f.nameFile(part.FileName())
	}
	if _, repeated := f.Fields[name]; repeated {
		return refusal.InvalidArgument.Because("the form has two fields named %q", name)
	}
	value, err := io.ReadAll(part)
	if err != nil {
		return explain(err)
	}
	f.Fields[name] = string(value)
	return nil
}

// nameFile puts the file's name where the fields ask for it. Some browsers send its whole path.
func (f *Form) nameFile(path string) error {
	name := path[strings.LastIndexAny(path, `/\`)+1:]
	added := 0
	for field, value := range f.Fields {
		added += strings.Count(value, "${filename}") * len(name)
		if added > maxFields {
			return errTooLong
		}
		f.Fields[field] = strings.ReplaceAll(value, "${filename}", name)
	}
	return nil
}

// Missing refuses a form that lacks a field.
func Missing(field string) error {
	return refusal.InvalidArgument.Because("the form needs a field named %s. Fields after the file do not count", field)
}

// Read reads the file, once Check has passed. It returns io.EOF only if the form is whole, and the file is of a size
// that the policy allows.
func (f *Form) Read(p []byte) (int, error) {
	n, err := f.file.Read(p)
	f.read += int64(n)
	switch {
	case f.read > f.sizes.most:
		return 0, f.sizes.exceeded()
	case err == nil:
		return n, nil
	case !errors.Is(err, io.EOF):
		return 0, explain(err)
	case f.read < f.sizes.least:
		return 0, refusal.New(400, "EntityTooSmall", "the file is smaller than the policy allows")
	}
	// The file also seems to end where a broken stream ends in what looks like a boundary. That gives a wrapped io.EOF.
	_, err = f.parts.NextRawPart()
	if err != nil && err != io.EOF {
		return 0, explain(err)
	}
	if _, err := io.Copy(io.Discard, f.body); err != nil {
		return 0, explain(err)
	}
	return n, io.EOF
}

// Most is a bound on the file's size, once Check has passed.
func (f *Form) Most() int64 { return f.sizes.most }

// explain passes a refusal of the body on, and blames the form for any other failure.
func explain(err error) error {
	if refused, is := errors.AsType[*refusal.Error](err); is {
		return refused
	}
	return errMalformed
}

// body enforces the bounds on the fields.
type body struct {
	source io.Reader
	began  time.Time
	read   int
	atFile bool
}

func (b *body) Read(p []byte) (int, error) {
	switch {
	case b.atFile:
		return b.source.Read(p)
	case b.read > maxFields:
		return 0, errTooLong
	case time.Since(b.began) > fieldsWait:
		return 0, refusal.BodyTimeout
	}
	n, err := b.source.Read(p)
	b.read += n
	return n, err
}
