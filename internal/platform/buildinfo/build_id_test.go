package buildinfo

import (
	"bytes"
	"os"
	"testing"
)

func TestBuildIDIsInExecutable(t *testing.T) {
	executable, err := os.ReadFile("/proc/self/exe")
	if err != nil {
		t.Fatal(err)
	}
	if id := []byte(GetBuildID()); len(id) == 0 || !bytes.Contains(executable, id) {
		t.Errorf("GetBuildID returned %q, expected the executable's ID", id)
	}
}
