package api

import (
	"fmt"
	"net/http"
)

// Error is the body of every failed response. errors.Is compares codes, on the
// server and in the client.
type Error struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	status  int
}

// The error codes.
var (
	ErrInvalid      = &Error{"invalid", "invalid request", http.StatusBadRequest}
	ErrUnauthorized = &Error{"unauthorized", "the bearer token is missing or wrong", http.StatusUnauthorized}
	ErrForbidden    = &Error{"forbidden", "the token's role does not permit the request", http.StatusForbidden}
	ErrNotFound     = &Error{"not_found", "not found", http.StatusNotFound}
	ErrTimeout      = &Error{"timeout", "the request body arrived too slowly", http.StatusRequestTimeout}
	// ErrRefused means that the request is valid and nothing was applied.
	ErrRefused = &Error{"refused", "refused", http.StatusConflict}
	// ErrConflict means that ExpectedRevision is not the committed revision.
	ErrConflict  = &Error{"conflict", "the committed revision is not the expected one", http.StatusPreconditionFailed}
	ErrTooLarge  = &Error{"too_large", "the request body is too large", http.StatusRequestEntityTooLarge}
	ErrBusy      = &Error{"busy", "too many concurrent requests", http.StatusTooManyRequests}
	ErrInternal  = &Error{"internal", "internal error", http.StatusInternalServerError}
	ErrNotActive = &Error{"not_active", "this processor is not active", http.StatusServiceUnavailable}
	// ErrUnreachable means that the process behind the gateway has not answered.
	ErrUnreachable = &Error{"unreachable", "the process does not answer", http.StatusBadGateway}
	// ErrOutcomeUnknown means that a change may or may not take effect. A commit
	// can be retried safely with the same request ID.
	ErrOutcomeUnknown = &Error{"outcome_unknown", "outcome unknown", http.StatusGatewayTimeout}
)

// Errorf returns an error with the code of kind and a formatted message.
func Errorf(kind *Error, format string, arguments ...any) *Error {
	return &Error{Code: kind.Code, Message: fmt.Sprintf(format, arguments...), status: kind.status}
}

func (e *Error) Error() string { return e.Message }

// Is reports whether target is an *Error with the same code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}
