package yamlfile

import (
	"strings"
	"testing"
)

func TestEntryLimitIsEqualInEveryStyle(t *testing.T) {
	for _, threeEntries := range []string{"- a: 1\n  b: 2\n", "- {a: 1, b: 2}\n", "- {\"a\":1,\"b\":2}\n", "- [1, 2]\n", "- a: [1]\n", "- a: [1] # O'Neil, é, c: [d]\n", "- [\" #\", 2]\n"} {
		text := strings.Repeat(threeEntries, MaximumEntryCount/3)
		if err := CheckEntryCount("f", []byte(text)); err != nil || CheckEntryCount("f", []byte(text+"c: 1")) == nil {
			t.Errorf("the limit of %q is not %d entries (error at the limit: %v)", threeEntries, MaximumEntryCount, err)
		}
	}
}

func TestMergeKeysAreCheckedLikeOtherKeys(t *testing.T) {
	var target struct{ Inner struct{ Name string } }
	repeated := []byte("inner: {<<: {name: a}, <<: {name: b}}")
	if _, err := Decode("f", repeated, &target); err == nil {
		t.Error("Decode accepted a repeated merge key")
	}
	if _, err := DecodeLeniently("f", repeated, &target); err != nil || target.Inner.Name != "b" {
		t.Errorf("DecodeLeniently = %+v, %v, expected the last value", target, err)
	}
	if document, err := Decode("f", []byte("inner: {<<: {}}"), &target); err != nil || len(document.EmptyFields) != 1 {
		t.Errorf("Decode = %+v, %v, expected one empty field", document, err)
	}
}
