//go:build unix

package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/chromedp/chromedp"

	"keyroute.example/keyroute/e2e/coop"
)

func evaluate(tab context.Context, t *testing.T, script string) string {
	t.Helper()
	result, err := coop.Evaluate(tab, script)
	coop.Must(t, err)
	return result
}

// recordFilm is a script that gives a second of video.
const recordFilm = `new Promise(done => {
	const canvas = document.createElement("canvas"), pen = canvas.getContext("2d")
	const painter = setInterval(() => pen.fillRect(Math.random() * 300, 0, 9, 99), 20)
	const recorder = new MediaRecorder(canvas.captureStream(), {mimeType: "video/webm"}), parts = []
	recorder.ondataavailable = e => { if (parts.push(e.data) == 10) recorder.stop() }
	recorder.onstop = () => { clearInterval(painter); done(new Blob(parts, {type: "video/webm"})) }
	recorder.start(100)
})`

func TestAPageUploadsAFilmByLinkAndTheLinkPlays(t *testing.T) {
	tab := coop.Browser(t)
	b := coop.Start(t, "--homes", "3", "--laptops-per-home", "1").Gateway(0).CreateBucket("films")
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<!doctype html><p>an app") }))
	defer site.Close()
	link, err := s3.NewPresignClient(b.Client).PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: &b.Name, Key: new("recorded")})
	coop.Must(t, err)
	upload := fmt.Sprintf(`%s.then(body => fetch(%q, {method: "PUT", body})).then(r => r.status, () => "blocked")`, recordFilm, link.URL)

	coop.Must(t, chromedp.Do(tab, chromedp.Navigate(site.URL)))
	if got := evaluate(tab, t, upload); got != "blocked" {
		t.Errorf("without rules, the upload got %s", got)
	}
	_, err = b.Client.PutBucketCors(t.Context(), &s3.PutBucketCorsInput{Bucket: &b.Name, CORSConfiguration: &types.CORSConfiguration{
		CORSRules: []types.CORSRule{{AllowedOrigins: []string{site.URL}, AllowedMethods: []string{"PUT"}, AllowedHeaders: []string{"*"}}},
	}})
	coop.Must(t, err)
	if got := evaluate(tab, t, upload); got != "200" {
		t.Fatalf("with rules, the upload got %s", got)
	}

	film, err := b.Get("recorded")
	coop.Must(t, err)
	// A second of silence: 8,000 samples of one byte.
	sound := "RIFF\x64\x1f\x00\x00WAVEfmt \x10\x00\x00\x00\x01\x00\x01\x00\x40\x1f\x00\x00\x40\x1f\x00\x00\x01\x00\x08\x00data\x40\x1f\x00\x00" + string(bytes.Repeat([]byte{128}, 8000))
	for kind, content := range map[string]string{"video/webm": string(film), "audio/wav": sound} {
		coop.Must(t, chromedp.Do(tab, chromedp.Navigate(b.Publish(kind, kind, content))))
		evaluate(tab, t, `(v => { v.muted = true; v.play() })(document.querySelector("video"))`)
		coop.Eventually(t, 20*time.Second, func() error {
			if got := evaluate(tab, t, `document.querySelector("video").played.length`); got == "0" {
				return fmt.Errorf("%s does not play", kind)
			}
			return nil
		})
	}

	// A type that starts like a film's and ends as a page's runs no script either.
	coop.Must(t, chromedp.Do(tab, chromedp.Navigate(b.Publish("page", "video/mp4, text/html", `<title>inert</title><script>document.title = "ran"</script>`))))
	if got := evaluate(tab, t, "document.title"); got != "inert" {
		t.Errorf("a stored page's title is %q", got)
	}
}
