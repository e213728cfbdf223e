package config

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"keyroute.example/keyroute/internal/safefile"
)

// Text turns a file as an editor saved it, perhaps with a byte order mark or in UTF-16, into UTF-8.
func Text(data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	return text, err
}

// DecodeJSON reads a file that a person may have edited. It refuses unknown fields, which are
// usually misspelt ones, and its errors name the line.
func DecodeJSON(data []byte, v any) error {
	data, err := Text(data)
	if err != nil {
		return err
	}
	line := func(offset int64) int { return 1 + bytes.Count(data[:min(offset, int64(len(data)))], []byte("\n")) }
	if at := bytes.IndexRune(data, utf8.RuneError); at >= 0 {
		return fmt.Errorf("line %d is not UTF-8: save the file as UTF-8", line(int64(at)))
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(v)
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: %w (JSON needs straight double quotes, and allows no comments and no comma "+
			"after the last item)", line(syntax.Offset-1), err)
	}
	switch wrong, mistyped := errors.AsType[*json.UnmarshalTypeError](err); {
	case mistyped && wrong.Field == "":
		return fmt.Errorf("the file must be %s, not this %s", describe(wrong.Type), wrong.Value)
	case mistyped && wrong.Type == reflect.TypeFor[Duration]() && wrong.Offset == 0:
		return fmt.Errorf(`%q: %s is not a duration: write hours, minutes or seconds, such as "48h" or "90m"`,
			wrong.Field, wrong.Value)
	case mistyped:
		return fmt.Errorf("line %d: %q must be %s, not this %s",
			line(wrong.Offset), wrong.Field, describe(wrong.Type), wrong.Value)
	case errors.Is(err, io.EOF):
		return errors.New("the file is empty")
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("the file ends too early: a closing bracket or quote is missing")
	case err != nil:
		return fmt.Errorf("%s: check that it is spelt right, and is in the right { }",
			strings.TrimPrefix(err.Error(), "json: "))
	}
	end := decoder.InputOffset()
	if len(bytes.TrimSpace(data[end:])) > 0 {
		return fmt.Errorf("line %d: more text follows the closing bracket", line(end))
	}
	tokens := json.NewDecoder(bytes.NewReader(data))
	if field := repeatedField(tokens); field != "" {
		return fmt.Errorf("line %d: %q is set twice: remove one", line(tokens.InputOffset()), field)
	}
	return nil
}

// repeatedField reads one value of valid JSON, up to a field that an object has twice. Decoding would
// silently take the last.
func repeatedField(tokens *json.Decoder) string {
	open, _ := tokens.Token()
	if _, nested := open.(json.Delim); !nested {
		return ""
	}
	seen := map[string]bool{}
	for tokens.More() {
		if open == json.Delim('{') {
			token, _ := tokens.Token()
			field := strings.ToLower(fmt.Sprint(token))
			if seen[field] {
				return field
			}
			seen[field] = true
		}
		if field := repeatedField(tokens); field != "" {
			return field
		}
	}
	_, _ = tokens.Token() // the closing bracket
	return ""
}

func describe(t reflect.Type) string {
	switch kind := t.Kind(); {
	case t == reflect.TypeFor[Duration]() || t == reflect.TypeFor[*Duration]():
		return `a duration in quotes, such as "48h"`
	case kind == reflect.Bool:
		return "true or false, without quotes"
	case kind == reflect.String:
		return "text in quotes"
	case kind == reflect.Slice:
		return "a list in [ ]"
	case kind == reflect.Struct:
		return "an object in { }"
	case kind == reflect.Float64:
		return "a number, without quotes"
	case kind >= reflect.Int && kind <= reflect.Uint64:
		return "a whole number, without quotes"
	default:
		return t.String()
	}
}

func encodeJSON(v any) []byte {
	data, _ := json.MarshalIndent(v, "", "  ") // Validate has refused the numbers that JSON lacks
	return append(data, '\n')
}

func writeJSON(dir, name string, v any) error { return writeText(dir, name, encodeJSON(v)) }

func writeText(dir, name string, text []byte) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	// People link the files that they edit, and a rename would replace the link.
	path := filepath.Join(dir, name)
	target, _ := filepath.EvalSymlinks(path) // empty if there is no file yet
	return safefile.Write(cmp.Or(target, path), text, 0o600)
}
