package s3test

import (
	"bytes"
	"maps"
	"mime/multipart"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
)

// Form is the fields of a form.
type Form map[string]string

// SignForm has the SDK sign a form for a key in the bucket "box", with more conditions in its policy.
func (f *Client) SignForm(key string, conditions ...any) Form {
	input := &sdk.PutObjectInput{Bucket: aws.String("box"), Key: &key}
	signed, err := sdk.NewPresignClient(f.SDK()).PresignPostObject(f.Context(), input, func(o *sdk.PresignPostOptions) {
		o.Conditions = conditions
	})
	Must(f, err)
	return signed.Values
}

// With returns the form with more fields, as names and values in turn.
func (form Form) With(fields ...string) Form {
	more := maps.Clone(form)
	for i := 0; i < len(fields); i += 2 {
		more[fields[i]] = fields[i+1]
	}
	return more
}

const boundary = "between-the-fields"

// Encode gives the body that a browser sends, in which the button follows the file.
func (form Form) Encode(t testing.TB, content string) []byte {
	var body bytes.Buffer
	w := multipart.NewWriter(&body)
	Must(t, w.SetBoundary(boundary))
	for name, value := range form {
		Must(t, w.WriteField(name, value))
	}
	file, err := w.CreateFormFile("file", `C:\Photos\a cat.jpg`)
	Must(t, err)
	_, err = file.Write([]byte(content))
	Must(t, err)
	Must(t, w.WriteField("submit", "Upload"))
	Must(t, w.Close())
	return body.Bytes()
}

// Post sends the body of a form to a bucket.
func (f *Client) Post(bucket string, body []byte, headers ...string) Answer {
	f.Helper()
	r, err := http.NewRequest("POST", f.URL+"/"+bucket, bytes.NewReader(body))
	Must(f, err)
	r.Header.Set("Content-Type", "multipart/form-data; boundary="+boundary)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	return f.Send(r)
}

func forms(t *testing.T, f *Client) {
	form := f.SignForm("cats/${filename}",
		[]any{"starts-with", "$key", "cats/"},
		[]any{"starts-with", "$Content-Type", "image/"},
		[]any{"starts-with", "$tagging", ""},
		map[string]string{"x-amz-meta-by": "ann"},
		map[string]string{"success_action_status": "201"},
	).With("Content-Type", "image/jpeg", "X-Amz-Meta-By", "ann", "success_action_status", "201",
		"tagging", Tagging("pet", "yes"))
	content := Random(3 << 20)
	made := f.Post("box", form.Encode(t, content), "Expect", "100-continue").Is(201)
	Equal(t, "the key", made.Field("Key"), "cats/a cat.jpg")
	Equal(t, "the location", made.Field("Location"), f.URL+"/box/cats/a%20cat.jpg")

	f.Holds("/box/cats/a%20cat.jpg", content)
	header := f.Do("HEAD", "/box/cats/a%20cat.jpg", "").Header
	Equal(t, "the ETag", made.Field("ETag"), header.Get("ETag"))
	Equal(t, "metadata", header.Get("Content-Type")+" "+header.Get("X-Amz-Meta-By"), "image/jpeg ann")
	Equal(t, "tags", f.Tags("/box/cats/a%20cat.jpg?tagging"), "pet=yes")
}
