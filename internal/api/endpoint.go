package api

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/netip"
	"os"
	"reflect"
)

const (
	contentTypeJSON      = "application/json"
	contentTypeJSONLines = "application/x-ndjson"
	contentTypeBinary    = "application/octet-stream"

	dumpBufferSize = 64 << 10
)

// handleQuery adds an endpoint without a request body that returns JSON.
func handleQuery[Result any](s *server, pattern string, handle func(*http.Request) (Result, error)) {
	s.mux.Handle(pattern, NewQueryHandler(handle))
}

// NewQueryHandler returns a handler that answers with the result of handle as JSON.
func NewQueryHandler[Result any](handle func(*http.Request) (Result, error)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		result, err := handle(request)
		if err != nil {
			WriteError(writer, err)
			return
		}
		replaceNilSlices(reflect.ValueOf(&result))
		writeJSON(writer, http.StatusOK, result)
	})
}

// handleCommand adds an endpoint that takes and returns JSON.
func handleCommand[Body, Result any](s *server, pattern string, handle func(*http.Request, Body) (Result, error)) {
	handleQuery(s, pattern, func(request *http.Request) (result Result, err error) {
		size := request.ContentLength
		if size > maximumBodySize {
			return result, Errorf(ErrTooLarge, "the request body has %d bytes, but the limit is %d", size, maximumBodySize)
		} else if size < 0 {
			size = maximumBodySize
		}
		reader := http.MaxBytesReader(nil, request.Body, maximumBodySize)
		start, _ := io.ReadAll(io.LimitReader(reader, smallBodySize)) // reader repeats its error in decodeBody.
		if len(start) == smallBodySize {
			if err := s.bodyMemory.Acquire(request.Context(), size); err != nil {
				return result, ErrBusy
			}
			defer s.bodyMemory.Release(size)
		}
		var body Body
		if err := decodeBody(io.MultiReader(bytes.NewReader(start), reader), &body); err != nil {
			return result, err
		}
		return handle(request, body)
	})
}

// decodeBody treats an empty body as an empty object.
func decodeBody(reader io.Reader, body any) error {
	decoder := json.NewDecoder(reader)
	decoder.DisallowUnknownFields()
	err := decoder.Decode(body)
	if err == nil {
		if _, err = decoder.Token(); err == nil {
			err = errors.New("data follows the JSON value")
		}
	}
	_, isTooLarge := errors.AsType[*http.MaxBytesError](err)
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case isTooLarge:
		return Errorf(ErrTooLarge, "the request body exceeds the limit of %d bytes", maximumBodySize)
	case errors.Is(err, os.ErrDeadlineExceeded):
		return Errorf(ErrTimeout, "the request body did not arrive within %s", bodyTimeout)
	default:
		return Errorf(ErrInvalid, "invalid request body: %v", err)
	}
}

// handleDump adds an endpoint that streams its response. A failure after the
// first byte aborts the connection, so a truncated dump never looks complete.
func handleDump(s *server, pattern, contentType string, write func(*http.Request, io.Writer) error) {
	s.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		if !s.dumpSlots.TryAcquire(1) {
			WriteError(writer, Errorf(ErrBusy, "%d table dumps are already running", maximumDumpCount))
			return
		}
		defer s.dumpSlots.Release(1)
		writer.Header().Set("Content-Type", contentType)
		tracker := &writeTracker{writer: writer}
		buffer := bufio.NewWriterSize(tracker, dumpBufferSize)
		err := write(request, buffer)
		if err != nil && !tracker.hasWritten {
			WriteError(writer, err)
		} else if err != nil || buffer.Flush() != nil {
			panic(http.ErrAbortHandler)
		}
	})
}

type writeTracker struct {
	writer     io.Writer
	hasWritten bool
}

func (t *writeTracker) Write(data []byte) (int, error) {
	t.hasWritten = true
	return t.writer.Write(data)
}

// convertError keeps the code of a wrapped *Error, and otherwise uses that of fallback.
func convertError(err error, fallback *Error) *Error {
	kind, _ := errors.AsType[*Error](err)
	return Errorf(cmp.Or(kind, fallback), "%v", err)
}

// WriteError answers with the code of the *Error that err wraps, or else with that of ErrInternal.
func WriteError(writer http.ResponseWriter, err error) {
	response := convertError(err, ErrInternal)
	writeJSON(writer, cmp.Or(response.status, http.StatusInternalServerError), response)
}

func writeJSON(writer http.ResponseWriter, status int, value any) {
	writer.Header().Set("Content-Type", contentTypeJSON)
	writer.WriteHeader(status)
	if json.NewEncoder(writer).Encode(value) != nil {
		panic(http.ErrAbortHandler)
	}
}

// replaceNilSlices makes every empty list in a result encode as [], not null.
func replaceNilSlices(value reflect.Value) {
	switch value.Kind() {
	case reflect.Pointer:
		replaceNilSlices(value.Elem())
	case reflect.Struct:
		for index := range value.NumField() {
			if field := value.Field(index); field.CanSet() {
				replaceNilSlices(field)
			}
		}
	case reflect.Slice:
		if value.IsNil() {
			value.Set(reflect.MakeSlice(value.Type(), 0, 0))
		}
		for index := range value.Len() {
			replaceNilSlices(value.Index(index))
		}
	}
}

// ParseDestination parses a prefix, or an address as its host prefix.
func ParseDestination(text string) (netip.Prefix, error) {
	if address, err := netip.ParseAddr(text); err == nil {
		address = address.Unmap()
		return netip.PrefixFrom(address, address.BitLen()), nil
	}
	prefix, err := netip.ParsePrefix(text)
	if err != nil {
		return prefix, Errorf(ErrInvalid, "%q is neither an IP address nor a prefix", text)
	}
	return prefix.Masked(), nil
}

// ParseNeighborAddress parses the address that names a neighbor.
func ParseNeighborAddress(text string) (netip.Addr, error) {
	address, err := netip.ParseAddr(text)
	if err != nil {
		return address, Errorf(ErrInvalid, "neighbor %q is not an IP address", text)
	}
	return address.WithZone(""), nil
}
