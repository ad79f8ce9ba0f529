package binarycodec

import (
	"encoding/binary"
	"io"
	"slices"
)

// A large []byte can end the encoding of a struct as a further field. Neither side then has to copy it, the
// reader can decode the other fields before it has arrived, and a decoder that does not expect it skips it.

// AppendFieldHeader appends to the encoding of a struct the start of the field name, whose size bytes the caller writes behind it.
func AppendFieldHeader(buffer []byte, name string, size int) []byte {
	return binary.AppendUvarint(binary.BigEndian.AppendUint16(buffer, getFieldTag(name)), uint64(size))
}

// ReadFieldsBefore reads the encoding of a struct, which has size bytes, and returns it. If its last field is
// name, the result omits that field, whose remainingSize bytes are left in reader.
func ReadFieldsBefore(reader io.Reader, size int, name string) (fields []byte, remainingSize int, err error) {
	readBytes := func(count uint64) error {
		if count > uint64(size-len(fields)) {
			return errMalformed
		}
		fields = slices.Grow(fields, int(count))[:len(fields)+int(count)]
		_, err := io.ReadFull(reader, fields[len(fields)-int(count):])
		return err
	}
	for len(fields) < size {
		const continuationBit = 0x80
		start := len(fields)
		for err = readBytes(tagSize + 1); err == nil && fields[len(fields)-1]&continuationBit != 0; {
			err = readBytes(1)
		}
		if err != nil {
			return nil, 0, err
		}
		length, lengthSize := binary.Uvarint(fields[start+tagSize:])
		if lengthSize <= 0 {
			return nil, 0, errMalformed
		}
		if binary.BigEndian.Uint16(fields[start:]) == getFieldTag(name) && length == uint64(size-len(fields)) {
			return fields[:start], int(length), nil
		}
		if err := readBytes(length); err != nil {
			return nil, 0, err
		}
	}
	return fields, 0, nil
}
