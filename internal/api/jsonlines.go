package api

import (
	"bufio"
	"fmt"
	"io"
	"math"

	"github.com/segmentio/encoding/json"
)

// Table dumps use a compatible replacement for encoding/json, which would take
// most of their time (journal/management-queries.md).

// NewLineEncoder returns a function that writes each item as one line of JSON.
func NewLineEncoder(writer io.Writer) func(item any) error {
	var line []byte
	return func(item any) (err error) {
		if line, err = json.Append(line[:0], item, json.EscapeHTML); err != nil {
			return err
		}
		line = append(line, '\n')
		_, err = writer.Write(line)
		return err
	}
}

// decodeLines calls visit for each JSON line of response, and closes it.
func decodeLines[Item any](response io.ReadCloser, visit func(*Item) error) error {
	defer response.Close()
	lines := bufio.NewScanner(response)
	lines.Buffer(make([]byte, dumpBufferSize), math.MaxInt)
	for lines.Scan() && lines.Err() == nil {
		var item Item
		if err := json.Unmarshal(lines.Bytes(), &item); err != nil {
			return fmt.Errorf("the dump is malformed: %w", err)
		}
		if err := visit(&item); err != nil {
			return err
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("the dump is incomplete: %w", err)
	}
	return nil
}
