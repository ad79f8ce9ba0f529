package api

import (
	"encoding/json"
	"io"
	"strconv"
)

// fibEncoder writes FIB entries exactly as a json.Encoder does, but without
// allocating: the garbage of a million entries would delay a card's forwarding.
type fibEncoder struct {
	writer      io.Writer
	line        []byte
	quotedNames map[string][]byte
}

func newFIBEncoder(writer io.Writer) *fibEncoder {
	return &fibEncoder{writer: writer, quotedNames: map[string][]byte{}}
}

func (e *fibEncoder) encode(entry FIBEntry) error {
	line := entry.Prefix.AppendTo(append(e.line[:0], `{"prefix":"`...))
	line = append(append(line, `","port":`...), e.quoteName(entry.Port)...)
	line = append(append(line, `,"backup":`...), e.quoteName(entry.Backup)...)
	line = entry.Source.AppendTo(append(line, `,"source":"`...))
	e.line = append(strconv.AppendBool(append(line, `","stale":`...), entry.Stale), "}\n"...)
	_, err := e.writer.Write(e.line)
	return err
}

func (e *fibEncoder) quoteName(name string) []byte {
	if e.quotedNames[name] == nil {
		e.quotedNames[name], _ = json.Marshal(name) // Every string has an encoding.
	}
	return e.quotedNames[name]
}
