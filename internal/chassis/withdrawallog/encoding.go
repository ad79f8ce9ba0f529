package withdrawallog

import (
	"bytes"
	"unique"
)

// AppendBinary implements encoding.BinaryAppender, for the handover of a card.
func (s segment) AppendBinary(buffer []byte) ([]byte, error) {
	if s.private != nil {
		return append(buffer, s.private...), nil
	}
	return append(buffer, s.shared.Value()...), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (s *segment) UnmarshalBinary(data []byte) error {
	if len(data) >= minSharedSize {
		s.shared = unique.Make(string(data))
	} else {
		s.private = bytes.Clone(data)
	}
	return nil
}
