package rtr

import (
	"bufio"
	"bytes"
	"reflect"
	"testing"
)

// FuzzRead checks that each PDU that Read accepts has an encoding that Read decodes to the same value.
func FuzzRead(f *testing.F) {
	f.Add([]byte{1, 4, 0, 0, 0, 0, 0, 20, 1, 24, 24, 0, 198, 51, 100, 0, 0, 0, 0xfb, 0xf0})
	f.Add([]byte{1, 6, 0, 0, 0, 0, 0, 32, 1, 120, 128, 0, 22: 0xff, 0xff, 198, 51, 100, 31: 1})
	f.Add([]byte{0, 7, 0, 1, 0, 0, 0, 12, 0, 0, 0, 1})
	f.Add([]byte{1, 7, 0, 1, 0, 0, 0, 24, 23: 1})
	f.Add([]byte{1, 10, 0, 2, 0, 0, 0, 17, 15: 1, 'x'})
	reader := bufio.NewReaderSize(nil, MaxSize)
	f.Fuzz(func(t *testing.T, data []byte) {
		reader.Reset(bytes.NewReader(data))
		pdu, err := Read(reader)
		if err != nil {
			return
		}
		reader.Reset(bytes.NewReader(pdu.Append(nil)))
		if decoded, err := Read(reader); err != nil || !reflect.DeepEqual(decoded, pdu) {
			t.Fatalf("Read(Append(%+v)) = %+v, %v", pdu, decoded, err)
		}
	})
}
