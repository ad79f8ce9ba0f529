package api

import (
	"io"
	"net/http"
)

type cardHandler struct {
	backend CardBackend
}

// NewCardHandler returns the endpoints of a line card.
func NewCardHandler(backend CardBackend) Handler {
	return cardHandler{backend}
}

func (h cardHandler) addRoutes(s *server) {
	h.addUpgradeRoutes(s)
	h.addHandoverRoute(s)
	handleQuery(s, "GET /v1/card", func(*http.Request) (CardStatus, error) { return h.backend.GetCardStatus(), nil })
	handleQuery(s, "GET /v1/fib/{destination...}", h.lookupFIB)
	handleCommand(s, "POST /v1/fib/lookup", h.lookupFIBBatch)
	handleDump(s, "GET /v1/fib", contentTypeJSONLines, func(_ *http.Request, writer io.Writer) error {
		return h.backend.WalkFIB(newFIBEncoder(writer).encode)
	})
	handleDump(s, "GET /v1/fib.bin", contentTypeBinary, func(_ *http.Request, writer io.Writer) error {
		return h.backend.WriteFIBDump(writer)
	})
}

func (h cardHandler) lookupFIB(request *http.Request) (FIBEntry, error) {
	destination, err := ParseDestination(request.PathValue("destination"))
	if err != nil {
		return FIBEntry{}, err
	}
	entry, found := h.backend.LookupFIB(destination)
	if !found {
		return entry, Errorf(ErrNotFound, "no FIB entry covers %s", destination)
	}
	return entry, nil
}
