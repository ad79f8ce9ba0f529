// Package binarycodec encodes the messages that a takeover waits for, which JSON makes over
// ten times as costly (journal/takeover-chain.md).
//
// As with JSON, a struct consists of its exported fields without the tag `json:"-"`, a decoder skips the
// fields that it does not know, and missing ones are zero. Equal values have equal encodings.
//
// A zero value is empty. An item is the length of a value (uvarint) and the value. The others are:
//
//	encoding.BinaryAppender  its own encoding
//	bool, integer, float     varint, or uvarint of the bits
//	string, []byte           the bytes
//	array                    an item for each element
//	slice, map, pointer      the number of elements (uvarint), then an item for each key and element
//	struct                   for each field that is not zero, a hash of its name (2 bytes) and an item
package binarycodec

import (
	"bytes"
	"encoding"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"reflect"
	"slices"
	"sync"
)

var errMalformed = errors.New("the encoding is truncated or malformed")

// codec handles the values of one type, which are addressable. decode gets a zero value and data that is not empty.
type codec struct {
	encode func(buffer []byte, value reflect.Value) []byte
	decode func(data []byte, value reflect.Value) error
}

// format is a choice of the fields of structs.
type format struct {
	isState bool
	// codecs maps a reflect.Type to its *codec.
	codecs sync.Map
}

var messageFormat = new(format)

// Append appends the encoding of value. It panics if T has a kind that the format lacks. T must not be recursive.
func Append[T any](buffer []byte, value T) []byte {
	return messageFormat.getCodec(reflect.TypeFor[T]()).appendValue(buffer, reflect.ValueOf(&value).Elem())
}

// Decode returns the value that data encodes. It shares no memory with data.
func Decode[T any](data []byte) (value T, err error) {
	if err := messageFormat.getCodec(reflect.TypeFor[T]()).decodeValue(data, reflect.ValueOf(&value).Elem()); err != nil {
		return value, fmt.Errorf("decode %T from %d bytes: %w", value, len(data), err)
	}
	return value, nil
}

func (c *codec) appendValue(buffer []byte, value reflect.Value) []byte {
	if value.IsZero() {
		return buffer
	}
	return c.encode(buffer, value)
}

func (c *codec) decodeValue(data []byte, value reflect.Value) error {
	if len(data) == 0 {
		return nil
	}
	return c.decode(data, value)
}

func (c *codec) appendItem(buffer []byte, value reflect.Value) []byte {
	start := len(buffer)
	buffer = c.appendValue(append(buffer, 0), value)
	var length [binary.MaxVarintLen64]byte
	return slices.Replace(buffer, start, start+1, binary.AppendUvarint(length[:0], uint64(len(buffer)-start-1))...)
}

func (c *codec) decodeItem(data []byte, value reflect.Value) (rest []byte, err error) {
	item, rest, err := cutItem(data)
	if err != nil {
		return nil, err
	}
	return rest, c.decodeValue(item, value)
}

// cutCount returns a uvarint that is at most the length of rest.
func cutCount(data []byte) (count int, rest []byte, err error) {
	number, size := binary.Uvarint(data)
	if size <= 0 || number > uint64(len(data)-size) {
		return 0, nil, errMalformed
	}
	return int(number), data[size:], nil
}

func cutItem(data []byte) (item, rest []byte, err error) {
	length, rest, err := cutCount(data)
	return rest[:length], rest[length:], err
}

func (f *format) getCodec(t reflect.Type) *codec {
	known, isKnown := f.codecs.Load(t)
	if !isKnown {
		known, _ = f.codecs.LoadOrStore(t, f.newCodec(t))
	}
	return known.(*codec)
}

type binaryValue interface {
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

func (f *format) newCodec(t reflect.Type) *codec {
	if f.isState {
		if special := f.findStateCodec(t); special != nil {
			return special
		}
	}
	switch kind, zero := t.Kind(), reflect.Zero(t); {
	case reflect.PointerTo(t).Implements(reflect.TypeFor[binaryValue]()):
		return &binaryValueCodec
	case kind == reflect.Bool || zero.CanInt() || zero.CanUint() || zero.CanFloat():
		return &codec{encodeNumber, decodeNumber}
	case kind == reflect.String:
		return &stringCodec
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		return &bytesCodec
	case kind == reflect.Array:
		return newArrayCodec(f.getCodec(t.Elem()))
	case kind == reflect.Slice:
		return newSliceCodec(newArrayCodec(f.getCodec(t.Elem())))
	case kind == reflect.Pointer:
		return newPointerCodec(f.getCodec(t.Elem()))
	case kind == reflect.Map:
		return f.newMapCodec(f.getCodec(t.Key()), f.getCodec(t.Elem()))
	case kind == reflect.Struct:
		return f.newStructCodec(t)
	}
	panic(fmt.Sprintf("type %s has no binary encoding", t))
}

var binaryValueCodec = codec{
	func(buffer []byte, value reflect.Value) []byte {
		buffer, err := value.Addr().Interface().(binaryValue).AppendBinary(buffer)
		if err != nil {
			panic(fmt.Sprintf("encode %s: %v", value.Type(), err))
		}
		return buffer
	},
	func(data []byte, value reflect.Value) error {
		return value.Addr().Interface().(binaryValue).UnmarshalBinary(data)
	},
}

var stringCodec = codec{
	func(buffer []byte, value reflect.Value) []byte { return append(buffer, value.String()...) },
	func(data []byte, value reflect.Value) error {
		value.SetString(string(data))
		return nil
	},
}

var bytesCodec = codec{
	func(buffer []byte, value reflect.Value) []byte { return append(buffer, value.Bytes()...) },
	func(data []byte, value reflect.Value) error {
		value.SetBytes(bytes.Clone(data))
		return nil
	},
}

func encodeNumber(buffer []byte, value reflect.Value) []byte {
	switch {
	case value.CanInt():
		return binary.AppendVarint(buffer, value.Int())
	case value.CanUint():
		return binary.AppendUvarint(buffer, value.Uint())
	case value.CanFloat():
		return binary.AppendUvarint(buffer, math.Float64bits(value.Float()))
	default:
		return append(buffer, 1)
	}
}

func decodeNumber(data []byte, value reflect.Value) error {
	unsigned, size := binary.Uvarint(data)
	signed, _ := binary.Varint(data)
	switch {
	case size != len(data) || value.CanInt() && value.OverflowInt(signed) || value.CanUint() && value.OverflowUint(unsigned):
		return errMalformed
	case value.CanInt():
		value.SetInt(signed)
	case value.CanUint():
		value.SetUint(unsigned)
	case value.CanFloat():
		value.SetFloat(math.Float64frombits(unsigned))
	default:
		value.SetBool(unsigned != 0)
	}
	return nil
}

func newArrayCodec(element *codec) *codec {
	return &codec{
		func(buffer []byte, value reflect.Value) []byte {
			for index := range value.Len() {
				buffer = element.appendItem(buffer, value.Index(index))
			}
			return buffer
		},
		func(data []byte, value reflect.Value) (err error) {
			for index := 0; index < value.Len() && err == nil; index++ {
				data, err = element.decodeItem(data, value.Index(index))
			}
			return err
		},
	}
}

func newSliceCodec(elements *codec) *codec {
	return &codec{
		func(buffer []byte, value reflect.Value) []byte {
			return elements.encode(binary.AppendUvarint(buffer, uint64(value.Len())), value)
		},
		func(data []byte, value reflect.Value) error {
			count, data, err := cutCount(data)
			value.Set(reflect.MakeSlice(value.Type(), count, count))
			return errors.Join(err, elements.decode(data, value))
		},
	}
}

func newPointerCodec(element *codec) *codec {
	return &codec{
		func(buffer []byte, value reflect.Value) []byte {
			return element.appendItem(append(buffer, 1), value.Elem())
		},
		func(data []byte, value reflect.Value) error {
			value.Set(reflect.New(value.Type().Elem()))
			_, err := element.decodeItem(data[1:], value.Elem())
			return err
		},
	}
}

func (f *format) newMapCodec(keyCodec, elementCodec *codec) *codec {
	encode := func(buffer []byte, value reflect.Value) []byte {
		key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
		if f.isState { // Nothing compares its encodings, and its elements may be large.
			buffer = binary.AppendUvarint(buffer, uint64(value.Len()))
			for entries := value.MapRange(); entries.Next(); {
				key.SetIterKey(entries)
				element.SetIterValue(entries)
				buffer = elementCodec.appendItem(keyCodec.appendItem(buffer, key), element)
			}
			return buffer
		}
		var unsorted []byte
		spans := make([][2]int, 0, value.Len())
		for entries := value.MapRange(); entries.Next(); {
			key.SetIterKey(entries)
			element.SetIterValue(entries)
			start := len(unsorted)
			unsorted = elementCodec.appendItem(keyCodec.appendItem(unsorted, key), element)
			spans = append(spans, [2]int{start, len(unsorted)})
		}
		slices.SortFunc(spans, func(a, b [2]int) int { return bytes.Compare(unsorted[a[0]:a[1]], unsorted[b[0]:b[1]]) })
		buffer = slices.Grow(binary.AppendUvarint(buffer, uint64(len(spans))), len(unsorted))
		for _, span := range spans {
			buffer = append(buffer, unsorted[span[0]:span[1]]...)
		}
		return buffer
	}
	decode := func(data []byte, value reflect.Value) error {
		key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
		count, data, err := cutCount(data)
		value.Set(reflect.MakeMapWithSize(value.Type(), count))
		for ; count > 0 && err == nil; count-- {
			key.SetZero()
			element.SetZero()
			data, err = keyCodec.decodeItem(data, key)
			if err == nil {
				data, err = elementCodec.decodeItem(data, element)
			}
			value.SetMapIndex(key, element)
		}
		return err
	}
	return &codec{encode, decode}
}

type structField struct {
	*codec
	index     int
	tag       uint16
	isPrivate bool
}

type structFields []structField

const tagSize = 2

func (f *format) newStructCodec(t reflect.Type) *codec {
	var fields structFields
	for index := range t.NumField() {
		field := t.Field(index)
		if f.isState && !IsStateField(field) || !f.isState && (field.Tag.Get("json") == "-" || !field.IsExported() && !field.Anonymous) {
			continue
		}
		tag := getFieldTag(field.Name)
		if fields.find(tag) >= 0 {
			panic(fmt.Sprintf("field %s of %s has the same hash as another one", field.Name, t))
		}
		fields = append(fields, structField{f.getCodec(field.Type), index, tag, f.isState && !field.IsExported()})
	}
	return &codec{fields.encode, fields.decode}
}

func getFieldTag(name string) uint16 { return uint16(crc32.ChecksumIEEE([]byte(name))) }

func (f structFields) find(tag uint16) int {
	return slices.IndexFunc(f, func(field structField) bool { return field.tag == tag })
}

func (f structFields) encode(buffer []byte, value reflect.Value) []byte {
	for _, field := range f {
		if member := field.getMember(value); !member.IsZero() {
			buffer = field.appendItem(binary.BigEndian.AppendUint16(buffer, field.tag), member)
		}
	}
	return buffer
}

func (f structFields) decode(data []byte, value reflect.Value) (err error) {
	for len(data) > 0 && err == nil {
		if len(data) < tagSize {
			return errMalformed
		}
		if position := f.find(binary.BigEndian.Uint16(data)); position >= 0 {
			data, err = f[position].decodeItem(data[tagSize:], f[position].getMember(value))
		} else {
			_, data, err = cutItem(data[tagSize:])
		}
	}
	return err
}
