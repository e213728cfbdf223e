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

	"keyroute.example/keyroute/internal/knownbug"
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

// `aws s3 sync` copies an object of the same size only if it is newer than its copy.
func TestAnOverwriteThroughASlowClockIsNewerThanAnEarlierCopy(t *testing.T) {
	a, slow := twoDesks(t)
	slow.ahead.Store(int64(-time.Hour))
	a.expect(200, "PUT", "/box/k", "old")
	a.expect(200, "PUT", "/box/mirror", "", "X-Amz-Copy-Source", "box/k")
	slow.expect(200, "PUT", "/box/k", "new")
	date := func(key string) string { return field(a.expect(200, "GET", "/box?prefix="+key, ""), "LastModified") }
	if date("k") < date("mirror") {
		t.Error("the overwrite is dated before the copy")
	}
}

func TestAnObjectWhoseMarkerIsRemovedIsUnmodifiedSinceItsDate(t *testing.T) {
	// A step is a PUT (p), a DELETE (d) or a pause (.). A digit removes what the step with that index has made.
	for steps, status := range map[string]int{
		"p.d2":      200,
		"p.p.d4":    200,
		"p.d.d.24":  200,
		"p.d.d.42":  200,
		"p.d2.d5":   200,
		"p.p.d04":   200,
		"pp.d3":     412,
		"ppd2":      412,
		"pp.d13":    412,
		"pp.p.d35":  412,
		"p.d.p42":   412,
		"pp.d.d.35": 412,
	} {
		synctest.Test(t, func(t *testing.T) {
			d, _ := twoDesks(t)
			d.expect(200, "PUT", "/box?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
			ids := make([]string, len(steps))
			for i, step := range steps {
				switch step {
				case 'p':
					ids[i] = d.expect(200, "PUT", "/box/k", fmt.Sprint(i)).Header().Get("X-Amz-Version-Id")
				case 'd':
					ids[i] = d.expect(204, "DELETE", "/box/k", "").Header().Get("X-Amz-Version-Id")
				case '.':
					time.Sleep(2 * time.Second)
				default:
					d.expect(204, "DELETE", "/box/k?versionId="+ids[step-'0'], "")
				}
			}
			t.Log(steps)
			date := d.expect(200, "HEAD", "/box/k", "").Header().Get("Last-Modified")
			d.expect(status, "GET", "/box/k", "", "If-Unmodified-Since", date)
		})
	}
}

func TestADateThatTwoVersionsShareSatisfiesNoCondition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := twoDesks(t)
		var urls, completions [3]string
		for i := range urls {
			urls[i], completions[i] = d.startUpload("/box/a", fmt.Sprint(i))
		}
		var held []string
		for i := range urls {
			time.Sleep(4 * time.Second)
			d.expect(200, "POST", urls[i], completions[i])
			for _, date := range held {
				d.expect(200, "GET", "/box/a", "", "If-Modified-Since", date)
				d.expect(200, "GET", "/box/a", "", "If-Range", date, "Range", "bytes=0-0")
				d.expect(412, "GET", "/box/a", "", "If-Unmodified-Since", date)
			}
			held = append(held, d.expect(200, "GET", "/box/a", "").Header().Get("Last-Modified"))
		}
		time.Sleep(time.Hour) // for the gateway's tidying
	})
}

// A sync would otherwise never send again a file that changed between the two starts.
func TestAnUploadThatIsOvertakenKeepsTheDateOfItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := twoDesks(t)
		began := time.Now()
		url, completion := d.startUpload("/box/a", "old")
		time.Sleep(10 * time.Second)
		d.expect(200, "PUT", "/box/a", "new")
		held := d.expect(200, "GET", "/box/a", "").Header().Get("Last-Modified")
		time.Sleep(10 * time.Second)
		d.expect(200, "POST", url, completion)
		date := d.expect(200, "GET", "/box/a", "", "If-Modified-Since", held).Header().Get("Last-Modified")
		if dated, err := http.ParseTime(date); err != nil || dated.After(began.Add(time.Second)) {
			t.Errorf("it began at %v, and is dated %s", began, date)
		}
		time.Sleep(time.Hour) // for the gateway's tidying
	})
}

func TestAnUploadThatBeginsInTheSecondOfTheLastIsOlderThanAnEditDuringIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := twoDesks(t)
		defer time.Sleep(time.Hour) // for the gateway's tidying
		d.expect(200, "PUT", "/box/a", "old")
		url, completion := d.startUpload("/box/a", "new")
		edited := time.Now().Add(time.Second / 2)
		time.Sleep(8 * time.Second)
		d.expect(200, "POST", url, completion)
		listed, err := time.Parse(time.RFC3339, field(d.expect(200, "GET", "/box?list-type=2", ""), "LastModified"))
		must(t, err)
		if !listed.Before(edited) {
			t.Errorf("it is dated %v, after the edit at %v, so a sync skips the file", listed, edited)
		}
	})
}

func TestAClientsClockDatesNoObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := twoDesks(t)
		r := signedPut(t, "new")
		r.RemoteAddr = "127.0.0.1:1"
		time.Sleep(10 * time.Minute) // so its clock seems that slow
		equal(t, "status", record(d.handler, r).Code, 200)
		equal(t, "date", d.expect(200, "GET", "/box/a", "").Header().Get("Last-Modified"), time.Now().UTC().Format(http.TimeFormat))
	})
}

// `aws s3 sync` copies an object of the same size only if it is newer than its copy.
func TestAnUploadThatEndsAfterASyncIsNewerThanTheMirror(t *testing.T) {
	if knownbug.Open(t, "mirror-misses-an-upload", `the source is newer: got false`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // for the gateway's tidying
		d, _ := twoDesks(t)
		d.expect(200, "PUT", "/mirror", "")
		d.expect(200, "PUT", "/box/a", "old")
		time.Sleep(time.Minute)
		body, sender := io.Pipe()
		upload, answer := signedPut(t, "new"), make(chan int)
		upload.Body = body
		go func() { answer <- record(d.handler, upload).Code }()
		time.Sleep(2 * time.Second)
		d.expect(200, "PUT", "/mirror/a", "", "X-Amz-Copy-Source", "box/a")
		io.WriteString(sender, "new")
		sender.Close()
		if <-answer != 200 { // a refusal would do too
			d.expect(200, "PUT", "/box/a", "new")
		}
		dateOf := func(path string) time.Time {
			date, err := http.ParseTime(d.expect(200, "HEAD", path, "").Header().Get("Last-Modified"))
			must(t, err)
			return date
		}
		equal(t, "the source is newer", dateOf("/box/a").After(dateOf("/mirror/a")), true)
	})
}
