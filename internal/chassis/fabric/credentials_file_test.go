package fabric_test

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"nsfr/internal/chassis/fabric"
)

func TestCredentialsFileSurvivesAnEditor(t *testing.T) {
	expected, err := fabric.GenerateCredentials()
	other, otherErr := fabric.GenerateCredentials()
	if err != nil || otherErr != nil {
		t.Fatal(err, otherErr)
	}
	readContent := func(content []byte) (fabric.Credentials, error) {
		path := filepath.Join(t.TempDir(), "credentials.pem")
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return fabric.ReadCredentialsFile(path)
	}
	content := expected.EncodeFile()
	for _, saved := range [][]byte{content, slices.Concat([]byte("\ufeff"), bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n\r\n")))} {
		if actual, err := readContent(saved); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("a file of %d bytes has other credentials, or the error %v", len(saved), err)
		}
	}
	other.CertificatePEM = expected.CertificatePEM
	for index, damaged := range [][]byte{nil, content[:len(content)-30], slices.Concat(content, content), other.EncodeFile()} {
		if _, err := readContent(damaged); err == nil {
			t.Errorf("damaged file %d was accepted", index)
		}
	}
}
