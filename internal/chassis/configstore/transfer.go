package configstore

import (
	"errors"
	"fmt"
	"io"

	"nsfr/internal/chassis/fabric"
)

// A transfer is a sequence of requests. Each is answered with frameContent, or
// with frameUnavailable and the reason.
const (
	frameRequest fabric.FrameType = iota + 1
	frameContent
	frameUnavailable
)

// contentRequest names a snapshot or, if Snapshot is zero, a text.
type contentRequest struct {
	Snapshot SnapshotID `json:"snapshot,omitzero"`
	Text     Hash       `json:"text,omitzero"`
}

// Serve answers the requests of the other processor until it closes connection.
func (s *Store) Serve(connection io.ReadWriter) error {
	for {
		var request contentRequest
		if err := fabric.ReadJSONFrame(connection, frameRequest, &request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		frameType := frameContent
		content, err := s.readContent(request)
		if err != nil {
			frameType, content = frameUnavailable, []byte(err.Error())
		}
		if err := fabric.WriteFrame(connection, frameType, content); err != nil {
			return err
		}
	}
}

func (s *Store) readContent(request contentRequest) ([]byte, error) {
	if request.Snapshot.IsZero() {
		return s.getText(request.Text)
	}
	snapshot, err := s.Get(request.Snapshot)
	if err != nil {
		return nil, err
	}
	_, content, err := snapshot.Encode()
	return content, err
}

// Fetch copies snapshot id from the store that serves connection, verifies it
// and stores it durably.
func (s *Store) Fetch(connection io.ReadWriter, id SnapshotID) error {
	encoded, err := requestContent(connection, contentRequest{Snapshot: id})
	if err != nil {
		return err
	}
	snapshot, err := decodeSnapshot(id, encoded)
	if err != nil {
		return err
	}
	_, err = s.Put(snapshot, NewRemoteSource(connection))
	return err
}

// NewRemoteSource returns the texts of the store that serves connection.
func NewRemoteSource(connection io.ReadWriter) TextSource {
	return func(hash Hash) ([]byte, error) { return requestContent(connection, contentRequest{Text: hash}) }
}

// NewLocalSource returns a source that has only text.
func NewLocalSource(text []byte) TextSource {
	return func(hash Hash) ([]byte, error) {
		if verifyHash(text, hash) != nil {
			return nil, fmt.Errorf("text %s is not available on this processor", hash)
		}
		return text, nil
	}
}

func requestContent(connection io.ReadWriter, request contentRequest) ([]byte, error) {
	if err := fabric.WriteJSONFrame(connection, frameRequest, request); err != nil {
		return nil, err
	}
	frameType, content, err := fabric.ReadFrame(connection, nil)
	if err == nil && frameType != frameContent {
		return nil, fmt.Errorf("the other processor cannot supply it: %s", content)
	}
	return content, err
}
