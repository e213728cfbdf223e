package auth

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"keyroute.example/keyroute/internal/s3/s3test"
)

// The two worked examples of chunked uploads in S3's API reference: 66,560 times "a", in chunks of 64 KiB.
var chunkExamples = []struct {
	mode, seed string
	signatures [3]string
	trailer    string
}{
	{SignedChunks, "4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9", [3]string{
		"ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648",
		"0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497",
		"b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9",
	}, ""},
	{SignedChunksTrailer, "106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e", [3]string{
		"b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2",
		"1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7",
		"2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992",
	}, "x-amz-checksum-crc32c:sOO8/Q==\r\nx-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n"},
}

func TestSignedChunks(t *testing.T) {
	const scope = "20130524/us-east-1/s3/aws4_request"
	key := new(Verifier).signingKey("", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY", scope)
	content := strings.Repeat("a", 66560)
	for _, example := range chunkExamples {
		decode := func(in io.Reader) (string, error) {
			s := &Signer{stamp: "20130524T000000Z", scope: scope, signingKey: key, previous: example.seed}
			data, err := io.ReadAll(NewChunkReader(in, s, example.trailer != ""))
			return string(data), err
		}
		first := "10000;chunk-signature=" + example.signatures[0] + "\r\n" + content[:65536] + "\r\n"
		second := "400;chunk-signature=" + example.signatures[1] + "\r\n" + content[65536:] + "\r\n"
		end := "0;chunk-signature=" + example.signatures[2] + "\r\n" + example.trailer + "\r\n"
		got, err := decode(iotest.DataErrReader(iotest.HalfReader(strings.NewReader(first + second + end))))
		s3test.Must(t, err)
		s3test.Equal(t, example.mode, got, content)

		for name, body := range map[string]string{
			"changed byte":    first + strings.Replace(second, "aaaa", "aaba", 1) + end,
			"dropped chunk":   first + end,
			"swapped chunks":  second + first + end,
			"no final chunk":  first + second,
			"cut in a chunk":  first[:5000],
			"more after":      first + second + end + second,
			"changed trailer": first + second + strings.NewReplacer("sOO8", "sOO9", "b6c6", "b6c7").Replace(end),
		} {
			if _, err := decode(strings.NewReader(body)); err == nil {
				t.Errorf("%s: %s passes", example.mode, name)
			}
		}
	}
}

func FuzzChunkReader(f *testing.F) {
	f.Add("2\r\nne\r\n1\r\nw\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n")
	f.Fuzz(func(t *testing.T, input string) {
		if data, _ := io.ReadAll(NewChunkReader(strings.NewReader(input), nil, true)); len(data) > len(input) {
			t.Fatalf("%d bytes came out of %d", len(data), len(input))
		}
		if input == "" {
			return
		}
		data, err := io.ReadAll(NewChunkReader(strings.NewReader(fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(input), input)), nil, true))
		s3test.Must(t, err)
		s3test.Equal(t, "content", string(data), input)
	})
}
