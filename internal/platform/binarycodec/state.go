package binarycodec

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"reflect"
	"sync"
	"time"
	"unsafe"

	"nsfr/internal/platform/monotonic"
)

// stateFormat copies the memory of a process to its successor on the same machine. A struct consists of all its fields,
// exported or not, except for mutexes and those with the tag `handover:"-"`. A new field is thus copied, or else
// has a kind that the format lacks, which makes every call panic. A time.Time is encoded as a monotonic.Time.
var stateFormat = &format{isState: true}

// AppendState is Append in the format of a handover. The caller excludes all writers of value.
func AppendState[T any](buffer []byte, value *T) []byte {
	return stateFormat.getCodec(reflect.TypeFor[T]()).appendValue(buffer, reflect.ValueOf(value).Elem())
}

// DecodeState is the inverse of AppendState. Both processes need the same origin of package monotonic.
func DecodeState[T any](data []byte) (*T, error) {
	value := new(T)
	if err := stateFormat.getCodec(reflect.TypeFor[T]()).decodeValue(data, reflect.ValueOf(value).Elem()); err != nil {
		return nil, fmt.Errorf("decode %T from %d bytes: %w", value, len(data), err)
	}
	return value, nil
}

// IsStateField reports whether AppendState encodes field.
func IsStateField(field reflect.StructField) bool {
	return field.Name != "_" && field.Tag.Get("handover") != "-" && field.Type != reflect.TypeFor[sync.Mutex]()
}

// findStateCodec returns nil for a type that stateFormat treats by its kind.
func (f *format) findStateCodec(t reflect.Type) *codec {
	switch {
	case t == reflect.TypeFor[time.Time]():
		return &timeCodec
	case t == reflect.TypeFor[bytes.Buffer]():
		return &bufferCodec
	case t.Kind() == reflect.Struct && t.NumField() == 1 && t.Field(0).Type == reflect.TypeFor[time.Time]():
		return f.newStructCodec(t) // Its own encoding is relative or on the wall clock.
	}
	return nil
}

var timeCodec = codec{
	func(buffer []byte, value reflect.Value) []byte {
		return binary.AppendVarint(buffer, int64(monotonic.FromTime(*value.Addr().Interface().(*time.Time))))
	},
	func(data []byte, value reflect.Value) error {
		reading, size := binary.Varint(data)
		if size != len(data) {
			return errMalformed
		}
		value.Set(reflect.ValueOf(monotonic.Time(reading).ToTime()))
		return nil
	},
}

var bufferCodec = codec{
	func(buffer []byte, value reflect.Value) []byte {
		return append(buffer, value.Addr().Interface().(*bytes.Buffer).Bytes()...)
	},
	func(data []byte, value reflect.Value) error {
		_, err := value.Addr().Interface().(*bytes.Buffer).Write(data)
		return err
	},
}

// getMember returns the field of the addressable struct value. It can be read and set, even if it is not exported.
func (f *structField) getMember(value reflect.Value) reflect.Value {
	member := value.Field(f.index)
	if f.isPrivate {
		return reflect.NewAt(member.Type(), unsafe.Pointer(member.UnsafeAddr())).Elem()
	}
	return member
}
