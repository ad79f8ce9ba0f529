package fabric

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func TestCredentialsRoundTripAndStayPrivate(t *testing.T) {
	directory := t.TempDir()
	if _, err := LoadCredentials(directory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("load from an empty directory returned %v", err)
	}
	saved := newCredentials(t)
	if err := saved.Save(directory); err != nil {
		t.Fatal(err)
	}
	if loaded, err := LoadCredentials(directory); err != nil || !reflect.DeepEqual(loaded, saved) {
		t.Errorf("loaded credentials differ, with error %v", err)
	}
	for _, name := range []string{TokenFileName, KeyFileName} {
		if info, err := os.Stat(filepath.Join(directory, name)); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s does not have mode 0600, with error %v", name, err)
		}
	}
	if text := fmt.Sprintf("%+v", saved); strings.Contains(text, saved.Token) {
		t.Error("formatted credentials contain the token")
	}
}
