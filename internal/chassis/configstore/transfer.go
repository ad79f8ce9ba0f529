package configstore

import (
	"errors"
	"io"

	"nsfr/internal/chassis/fabric"
)

// A transfer is one snapshot request, then one request for each missing text.
// The serving side closes the connection if it lacks either.
const (
	frameSnapshotRequest fabric.FrameType = iota + 1
	frameTextRequest
	frameContent
)

// Serve answers one Fetch of the other processor.
func (s *Store) Serve(connection io.ReadWriter) error {
	var id SnapshotID
	if err := fabric.ReadJSONFrame(connection, frameSnapshotRequest, &id); err != nil {
		return err
	}
	snapshot, err := s.Get(id)
	if err != nil {
		return err
	}
	_, content, err := snapshot.Encode()
	for err == nil {
		if err = fabric.WriteFrame(connection, frameContent, content); err == nil {
			content, err = s.readRequestedText(connection)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (s *Store) readRequestedText(connection io.Reader) ([]byte, error) {
	var hash Hash
	if err := fabric.ReadJSONFrame(connection, frameTextRequest, &hash); err != nil {
		return nil, err
	}
	return s.readText(hash)
}

// Fetch copies snapshot id from the store that serves connection, verifies it
// and stores it durably.
func (s *Store) Fetch(connection io.ReadWriter, id SnapshotID) error {
	encoded, err := requestContent(connection, frameSnapshotRequest, id)
	if err != nil {
		return err
	}
	snapshot, err := decodeSnapshot(id, encoded)
	if err != nil {
		return err
	}
	_, err = s.Put(snapshot, func(hash Hash) ([]byte, error) { return requestContent(connection, frameTextRequest, hash) })
	return err
}

func requestContent(connection io.ReadWriter, frameType fabric.FrameType, name any) ([]byte, error) {
	if err := fabric.WriteJSONFrame(connection, frameType, name); err != nil {
		return nil, err
	}
	_, content, err := fabric.ReadFrame(connection, nil)
	return content, err
}
