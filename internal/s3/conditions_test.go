package s3

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/object"
)

func TestADateWithADayOfOneDigitIsHonoured(t *testing.T) {
	a, _ := twoDesks(t)
	a.expect(200, "PUT", "/box/k", "content")
	const past, future = "Fri, 3 Jan 2020 10:00:00 GMT", "Sun, 3 Jan 2100 10:00:00 +0100"
	a.expect(412, "GET", "/box/k", "", "If-Unmodified-Since", past)
	a.expect(304, "GET", "/box/k", "", "If-Modified-Since", future)
	a.expect(412, "PUT", "/box/copy", "", "X-Amz-Copy-Source", "box/k", "X-Amz-Copy-Source-If-Unmodified-Since", past)
	a.expect(412, "PUT", "/box/copy", "", "X-Amz-Copy-Source", "box/k", "X-Amz-Copy-Source-If-Modified-Since", future)
}

func TestAConditionSeesWritesThroughASlowClock(t *testing.T) {
	a, slow := twoDesks(t)
	slow.ahead.Store(int64(-time.Hour))
	a.expect(200, "PUT", "/box/k", "old")
	seen := a.expect(200, "GET", "/box/k", "").Header().Get("Last-Modified")
	url, completion := slow.startUpload("/box/k", "joined")
	for _, write := range []func(){
		func() { slow.expect(200, "PUT", "/box/k", "new") },
		func() { slow.expect(200, "PUT", "/box/k", "") },
		func() { slow.expect(204, "DELETE", "/box/k", ""); slow.expect(200, "POST", url, completion) },
		func() {
			slow.expect(200, "PUT", "/box/k", "", "X-Amz-Copy-Source", "box/k", "X-Amz-Metadata-Directive", "REPLACE")
		},
	} {
		write()
		own := a.expect(200, "GET", "/box/k", "", "If-Modified-Since", seen).Header().Get("Last-Modified")
		a.expect(412, "GET", "/box/k", "", "If-Unmodified-Since", seen)
		a.expect(412, "PUT", "/box/copy", "", "X-Amz-Copy-Source", "box/k", "X-Amz-Copy-Source-If-Unmodified-Since", seen)
		a.expect(200, "GET", "/box/k", "", "If-Modified-Since", own) // an earlier version may have had that date
		a.expect(412, "GET", "/box/k", "", "If-Unmodified-Since", own)
		later := time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)
		a.expect(304, "GET", "/box/k", "", "If-Modified-Since", later)
		a.expect(200, "GET", "/box/k", "", "If-Unmodified-Since", later)
	}
}

func TestAConditionSeesAWriteThroughASlowClockAfterADeletion(t *testing.T) {
	a, slow := twoDesks(t)
	slow.ahead.Store(int64(-time.Hour))
	a.expect(200, "PUT", "/box/k", "old")
	seen := a.expect(200, "GET", "/box/k", "").Header().Get("Last-Modified")
	for range 2 {
		a.expect(204, "DELETE", "/box/k", "")
	}
	slow.expect(200, "PUT", "/box/k", "new")
	a.expect(200, "GET", "/box/k", "", "If-Modified-Since", seen)
	a.expect(412, "GET", "/box/k", "", "If-Unmodified-Since", seen)
}

// lateBody is read only after a while.
type lateBody struct {
	io.Reader
	first func()
}

func (b lateBody) Read(p []byte) (int, error) { b.first(); return b.Reader.Read(p) }

// `aws s3 sync` skips a file of the same size unless it has changed since the object's date.
func TestAnObjectIsDatedByTheStartOfItsUpload(t *testing.T) {
	for name, upload := range map[string]func(d *desk, meanwhile func()){
		"a PUT": func(d *desk, meanwhile func()) {
			r := signedPut(d.t, "new")
			r.Body = io.NopCloser(lateBody{r.Body, sync.OnceFunc(meanwhile)})
			equal(d.t, "status", record(d.handler, r).Code, 200)
		},
		"in parts": func(d *desk, meanwhile func()) {
			url, completion := d.startUpload("/box/a", "new")
			meanwhile()
			d.expect(200, "POST", url, completion)
		},
	} {
		for _, gap := range []time.Duration{0, time.Minute} { // since the version before
			t.Run(fmt.Sprint(name, " ", gap), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					d, _ := twoDesks(t)
					date := func(w *httptest.ResponseRecorder) string { return w.Header().Get("Last-Modified") }
					d.expect(200, "PUT", "/box/a", "old")
					old := date(d.expect(200, "GET", "/box/a", ""))
					time.Sleep(gap)
					edited := time.Now().Add(2 * time.Second)
					upload(d, func() { time.Sleep(30 * time.Second) })

					own := date(d.expect(200, "GET", "/box/a", ""))
					listed, err := time.Parse(time.RFC3339, field(d.expect(200, "GET", "/box?list-type=2", ""), "LastModified"))
					must(t, err)
					equal(t, "the listed date", listed.Format(http.TimeFormat), own)
					equal(t, "it is before the edit", listed.Before(edited), true)
					for _, held := range []string{old, edited.UTC().Format(http.TimeFormat)} {
						d.expect(200, "GET", "/box/a", "", "If-Modified-Since", held)
						d.expect(412, "GET", "/box/a", "", "If-Unmodified-Since", held)
					}
					d.expect(200, "GET", "/box/a", "", "If-Modified-Since", own) // the old version was served then
					d.expect(map[bool]int{true: 412, false: 200}[gap == 0], "GET", "/box/a", "", "If-Unmodified-Since", own)
					d.expect(map[bool]int{true: 200, false: 206}[gap == 0], "GET", "/box/a", "", "If-Range", own, "Range", "bytes=0-0")
					time.Sleep(time.Second)
					d.expect(304, "GET", "/box/a", "", "If-Modified-Since", time.Now().UTC().Format(http.TimeFormat))
					time.Sleep(time.Hour) // for the gateway's tidying
				})
			})
		}
	}
}

func TestAKeyThatWasDeletedLongAgoIsUnmodifiedSinceItsNewDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := twoDesks(t)
		defer time.Sleep(time.Hour) // for the gateway's tidying
		for gap, status := range map[time.Duration]int{0: 200, time.Minute: 304} {
			key := fmt.Sprint("/box/", gap)
			d.expect(200, "PUT", key, "old")
			time.Sleep(time.Minute)
			d.expect(204, "DELETE", key, "")
			time.Sleep(gap)
			d.expect(200, "PUT", key, "new")
			own := d.expect(200, "GET", key, "").Header().Get("Last-Modified")
			d.expect(status, "GET", key, "", "If-Modified-Since", own)
			d.expect(200, "GET", key, "", "If-Unmodified-Since", own)
		}
	})
}

func TestANamesFirstVersionIsUnmodifiedSinceItsDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := twoDesks(t)
		later := time.Now().Add(2 * time.Second).UTC().Format(http.TimeFormat)
		url, completion := d.startUpload("/box/a", "new")
		time.Sleep(8 * time.Second)
		d.expect(200, "POST", url, completion)
		d.expect(200, "GET", "/box/a", "", "If-Unmodified-Since", later)
		d.expect(304, "GET", "/box/a", "", "If-Modified-Since", later)
		time.Sleep(time.Hour) // for the gateway's tidying
	})
}

func TestAClientThatFetchedAsAnUploadBeganSeesTheChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := twoDesks(t)
		defer time.Sleep(time.Hour) // for the gateway's tidying
		d.expect(200, "PUT", "/box/a", "old")
		time.Sleep(time.Minute)
		fetched := time.Now().UTC().Format(http.TimeFormat)
		url, completion := d.startUpload("/box/a", "new")
		time.Sleep(8 * time.Second)
		d.expect(200, "POST", url, completion)
		d.expect(200, "GET", "/box/a", "", "If-Modified-Since", fetched)
	})
}

func TestAnObjectIsDatedByTheSeatsWhateverItsGatewaysClockSays(t *testing.T) {
	for _, c := range []struct {
		from   string
		offset time.Duration
	}{{"127.0.0.1:1", time.Hour}, {"127.0.0.1:1", -time.Hour}, {"192.0.2.1:1", time.Hour}} {
		synctest.Test(t, func(t *testing.T) {
			d, _ := twoDesks(t)
			time.Sleep(time.Second / 2)
			d.ahead.Store(int64(c.offset))
			handler := d.handler
			d.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { r.RemoteAddr = c.from; handler.ServeHTTP(w, r) })
			url, completion := d.startUpload("/box/parts", "new")
			d.expect(200, "POST", url, completion)
			for range 2 { // the second must not be moved on into the client's future
				d.expect(200, "PUT", "/box/whole", "new")
			}
			d.expect(200, "PUT", "/box/copy", "", "X-Amz-Copy-Source", "box/whole")
			d.expect(200, "PUT", "/box/amended", "new")
			d.expect(200, "PUT", "/box/amended", "", "X-Amz-Copy-Source", "box/amended", "X-Amz-Metadata-Directive", "REPLACE")
			for _, key := range []string{"/box/parts", "/box/whole", "/box/copy", "/box/amended"} {
				equal(t, fmt.Sprint(c, key), d.expect(200, "GET", key, "").Header().Get("Last-Modified"), time.Now().UTC().Format(http.TimeFormat))
			}
			time.Sleep(time.Hour) // for the gateway's tidying
		})
	}
}

func TestAReaderWithARightClockSeesACopyThatIsDatedByASlowOne(t *testing.T) {
	for _, source := range []string{"box/other", "box/k"} {
		synctest.Test(t, func(t *testing.T) {
			d, _ := twoDesks(t)
			defer time.Sleep(time.Hour) // for the gateway's tidying
			d.ahead.Store(int64(time.Hour))
			handler := d.handler
			d.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { r.RemoteAddr = "127.0.0.1:1"; handler.ServeHTTP(w, r) })
			d.expect(200, "PUT", "/box/k", "old")
			d.expect(200, "PUT", "/box/other", "new")
			fetched := d.gateway.Now().UTC().Format(http.TimeFormat)
			time.Sleep(5 * time.Second)
			d.expect(200, "PUT", "/box/k", "", "X-Amz-Copy-Source", source, "X-Amz-Metadata-Directive", "REPLACE")
			d.expect(200, "GET", "/box/k", "", "If-Modified-Since", fetched)
			d.expect(412, "GET", "/box/k", "", "If-Unmodified-Since", fetched)
			time.Sleep(time.Second)
			d.expect(304, "GET", "/box/k", "", "If-Modified-Since", d.gateway.Now().UTC().Format(http.TimeFormat))
		})
	}
}

func TestAStepOfTheGatewaysClockMisdatesNoUpload(t *testing.T) {
	for _, step := range []time.Duration{-time.Minute, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			d, _ := twoDesks(t)
			body := object.Body{Reader: strings.NewReader("new"), Size: 3, Finish: func([16]byte) (object.Attributes, error) {
				time.Sleep(10 * time.Second)
				d.ahead.Store(int64(step))
				return nil, nil
			}}
			began := time.Now()
			stored, err := d.gateway.Put(t.Context(), "box", "a", nil, body)
			must(t, err)
			equal(t, "its date", stored.Modified.Unix(), began.Unix())
		})
	}
}
