package s3

import "testing"

func TestAMisspeltLockIsNotTakenForNone(t *testing.T) {
	t.Parallel()
	f := setup(t)
	f.Do("PUT", "/safe", "", "X-Amz-Bucket-Object-Lock-Enabled", "true").Is(200)
	f.Do("PUT", "/safe/k", "text").Is(200)
	const lowerCase = "<Retention><mode>COMPLIANCE</mode>" +
		"<retainUntilDate>2200-01-01T00:00:00Z</retainUntilDate></Retention>"
	f.Do("PUT", "/safe/k?retention", lowerCase).Is(400, "MalformedXML")
	const noRule = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>" +
		"<DefaultRetention><Mode>COMPLIANCE</Mode><Days>3</Days></DefaultRetention></ObjectLockConfiguration>"
	f.Do("PUT", "/safe?object-lock", noRule).Is(400, "MalformedXML")
}

func TestALockForEverReadsBackAsADate(t *testing.T) {
	t.Parallel()
	f := setup(t)
	f.Do("PUT", "/safe", "", "X-Amz-Bucket-Object-Lock-Enabled", "true").Is(200)
	for _, until := range []string{"9999-12-31T23:59:59.999999Z", "9999-12-31T23:00:00-05:00"} {
		f.Do("PUT", "/safe/k", "text", lockModeHeader, "GOVERNANCE", lockUntilHeader, until).Is(200)
		equal(t, until, f.Do("GET", "/safe/k", "").Header.Get(lockUntilHeader), "9999-12-31T23:59:59.999Z")
	}
}
