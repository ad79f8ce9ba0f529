package yamlfile

import (
	"fmt"
	"strings"
	"testing"
)

func TestMarshalSortsMapKeys(t *testing.T) {
	values := map[string]int{}
	var expected strings.Builder
	for index := range 20 {
		values[fmt.Sprintf("key%02d", index)] = index
		fmt.Fprintf(&expected, "key%02d: %d\n", index, index)
	}
	if text, err := Marshal(values); err != nil || string(text) != expected.String() {
		t.Errorf("Marshal returned %q and error %v, expected %q", text, err, expected.String())
	}
}
