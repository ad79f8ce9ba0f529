package workload

import (
	"bytes"
	"compress/gzip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"nsfr/internal/testutil"
	"nsfr/internal/wire/route"
)

func writeTestFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "prefixes.txt")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func compressText(text string) string {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write([]byte(text))
	writer.Close()
	return compressed.String()
}

func TestPrefixFileForms(t *testing.T) {
	const clean = "10.0.0.0/8\n192.0.2.0/24\n2001:db8::/32\n"
	expected := []route.Prefix{route.MustParsePrefix("10.0.0.0/8"), route.MustParsePrefix("192.0.2.0/24"), route.MustParsePrefix("2001:db8::/32")}
	for name, content := range map[string]string{
		"clean":                      clean,
		"gzip":                       compressText(clean),
		"byte-order mark and CRLF":   "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"CR":                         strings.ReplaceAll(clean, "\n", "\r"),
		"UTF-16":                     "\xff\xfe" + strings.Join(strings.Split(clean, ""), "\x00") + "\x00",
		"unsorted with duplicates":   "2001:DB8::/32\n\n  192.0.2.0/24  \n10.0.0.0/8\n10.0.0.0/8",
		"comments and columns":       "; origins\n10.0.0.0/8\t64500\n# second\n192.0.2.0/24 # test\n2001:db8::/32\t64501\n",
		"header with a later column": "holder,origin_as,prefix\n\"Example, Inc. #2\",64500,10.0.0.0/8\n,,\nA; B,,192.0.2.0/24\n,1,2001:db8::/32\n",
		"title and length column":    "Routes of March\n\nLength;Origin AS;Network\n8;1;10.0.0.0\n24.0;2;192.0.2.0\n32;3;2001:db8::\n",
		"aligned columns":            "AS  Prefix\n1   10.0.0.0/8\n22  192.0.2.0/24\n333 2001:db8::/32\n",
		"CSV":                        "Address,Length,AS\n10.0.0.0,8,64500\n,,\n\"192.0.2.0\",\"24\",1\n2001:db8::;32;1\n",
	} {
		if actual, err := ReadPrefixFile(writeTestFile(t, content)); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%s: ReadPrefixFile returned %v, %v, expected %v", name, actual, err, expected)
		}
	}
}

func TestPrefixFileErrorsNameLineAndCause(t *testing.T) {
	compressed := compressText("10.0.0.0/8\n")
	for content, expected := range map[string]string{
		"10.0.0.0/8\r\n\r\n10.0.0.1/8\n":           "prefixes.txt:3: prefix 10.0.0.1/8 has host bits set",
		"10.0.0.0/33\n":                            `prefixes.txt:1: "10.0.0.0/33" is not a prefix`,
		"10.0.0.0\n":                               `prefixes.txt:1: "10.0.0.0" is not a prefix`,
		"10.0.0.0/8, 11.0.0.0/8\n":                 "prefixes.txt:1: the line has a second prefix, 11.0.0.0/8",
		strings.Repeat("1", 1<<20):                 "prefixes.txt:1: bufio.Scanner: token too long",
		compressed[:len(compressed)-4]:             "unexpected EOF",
		"8.0.0.0,,9\n":                             `prefixes.txt:1: "8.0.0.0/" is not a prefix`,
		"holder,origin_as,route\nA,1,10.0.0.0/8\n": `prefixes.txt:1: "holder" is not a prefix such as 192.0.2.0/24 or 2001:db8::/32, and no header names a column "prefix"`,
		"holder,prefix\nA,10.0.0.0/8\nB\n":         "prefixes.txt:3: the line ends before column 2",
		"10.0.0/8\n11.0.0.0/8\n":                   `prefixes.txt:1: "10.0.0/8" is not a prefix`,
		"127.0.0.0/8\n":                            "prefixes.txt has no prefix",
		"# nothing\n":                              "prefixes.txt has no prefix",
	} {
		if _, err := NewUniverse(Spec{PrefixFile: writeTestFile(t, content)}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("content %.30q gave error %v, expected %q", content, err, expected)
		}
	}
}

func TestPrefixCountsLimitFile(t *testing.T) {
	path := writeTestFile(t, "10.0.0.0/8\n11.0.0.0/8\n12.0.0.0/8\n13.0.0.0/8\n2001:db8::/32\n")
	for limit, expected := range map[int]int{0: 5, 2: 2, 100: 4} {
		if actual := newTestUniverse(t, Spec{PrefixFile: path, IPv4Prefixes: limit}).Len(); actual != expected {
			t.Errorf("ipv4_prefixes %d selects %d prefixes, expected %d", limit, actual, expected)
		}
	}
}

func TestPublicPrefixFiles(t *testing.T) {
	for name, expected := range map[string]int{
		"full-table.txt.gz":             901_899 + 160_147,
		"ipv4-origin-2021.csv.gz":       886_117,
		"dual-stack-origin-2015.tsv.gz": 606_138 + 27_693,
	} {
		if prefixes, err := ReadPrefixFile(testutil.FindDataset(t, "prefixes/"+name)); err != nil || len(prefixes) != expected {
			t.Errorf("%s has %d prefixes and error %v, expected %d", name, len(prefixes), err, expected)
		}
	}
}
