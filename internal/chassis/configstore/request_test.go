package configstore

import (
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"
)

var testTime = time.Date(2026, time.March, 1, 12, 0, 0, 0, time.UTC)

func applyRequest(t testing.TB, snapshot Snapshot, request Request) (Snapshot, Result) {
	t.Helper()
	next, result, err := snapshot.Apply(request, testTime)
	if err != nil {
		t.Fatal(err)
	}
	return next, result
}

func TestRetryReturnsTheFirstRevision(t *testing.T) {
	request := Request{RequestID: "a", Text: []byte("one"), ExpectedRevision: 1}
	snapshot, _ := applyRequest(t, NewInitialSnapshot(nil), request)
	snapshot, _ = applyRequest(t, snapshot, Request{Text: []byte("two")})
	if next, result := applyRequest(t, snapshot, request); !result.Duplicate || result.Revision != 2 || next.GetLatest().Revision != 3 {
		t.Errorf("retry returned %+v at revision %d", result, next.GetLatest().Revision)
	}
	if _, result := applyRequest(t, snapshot, Request{Text: []byte("two")}); !result.Unchanged || result.Revision != 3 {
		t.Errorf("identical text returned %+v", result)
	}
}

func TestInvalidRequestsAreRejected(t *testing.T) {
	snapshot, _ := applyRequest(t, NewInitialSnapshot(nil), Request{RequestID: "a", Text: []byte("one")})
	for _, test := range []struct {
		request    Request
		isConflict bool
		expected   string
	}{
		{Request{RequestID: "a", Text: []byte("other")}, true, "revision 2 with a different text"},
		{Request{ExpectedRevision: 1}, true, "the current revision is 2, expected 1"},
		{Request{ConfirmOnly: true}, true, "does not await confirmation"},
		{Request{RequestID: strings.Repeat("x", 129)}, false, "request ID has 129 bytes"},
		{Request{Comment: "\xff"}, false, "not valid UTF-8"},
		{Request{ConfirmTimeout: -time.Second}, false, "-1s is negative"},
	} {
		_, _, err := snapshot.Apply(test.request, testTime)
		if err == nil || errors.Is(err, ErrConflict) != test.isConflict || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected %q", err, test.expected)
		}
	}
}

func TestRollbackRestoresTheLastConfirmedRevision(t *testing.T) {
	initial := NewInitialSnapshot([]byte("confirmed"))
	snapshot, _ := applyRequest(t, initial, Request{Text: []byte("one"), ConfirmTimeout: time.Minute})
	snapshot, _ = applyRequest(t, snapshot, Request{Text: []byte("two"), ConfirmTimeout: time.Hour, ExpectedRevision: 2})
	rollback := snapshot.RollBack()
	latest := rollback.GetLatest()
	if latest.Revision != 4 || latest.TextHash != initial.GetLatest().TextHash || !latest.Time.Equal(testTime.Add(time.Hour)) || rollback.Confirmation != nil {
		t.Errorf("rollback is %+v with confirmation %v", latest, rollback.Confirmation)
	}
}

func TestOnlyAnIntendedRequestCancelsTheRollback(t *testing.T) {
	pending, _ := applyRequest(t, NewInitialSnapshot([]byte("confirmed")), Request{Text: []byte("risky"), ConfirmTimeout: time.Minute})
	for _, request := range []Request{
		{Text: []byte("risky")}, {Text: []byte("risky"), ExpectedRevision: 2}, {Text: []byte("risky"), ConfirmTimeout: time.Hour},
		{Text: []byte("other")}, {Text: []byte("other"), ExpectedRevision: 2}, {Text: []byte("other"), ConfirmTimeout: time.Hour},
		{ConfirmOnly: true, ExpectedRevision: 1},
	} {
		next, result, err := pending.Apply(request, testTime)
		if next.Confirmation != pending.Confirmation || result.Unchanged == errors.Is(err, ErrConflict) {
			t.Errorf("request %+v returned %+v with error %v, expected the same pending rollback", request, result, err)
		}
	}
	for _, request := range []Request{{ConfirmOnly: true, ExpectedRevision: 2}, {Text: []byte("confirmed")}} {
		if next, result := applyRequest(t, pending, request); next.Confirmation != nil || result.Revision != 3 {
			t.Errorf("request %+v returned %+v, expected revision 3 without a rollback", request, result)
		}
	}
	if remaining := pending.GetTimeUntilRollback(testTime.Add(-time.Hour)); remaining != time.Minute {
		t.Errorf("after a clock step the rollback is due in %s, expected 1m", remaining)
	}
}

func TestHistoryIsBounded(t *testing.T) {
	snapshot := NewInitialSnapshot(nil)
	for index := range HistoryLength + 9 {
		snapshot, _ = applyRequest(t, snapshot, Request{Text: []byte(strconv.Itoa(index))})
	}
	if len(snapshot.History) != HistoryLength || snapshot.History[0].Revision != 11 {
		t.Errorf("history has %d entries from revision %d", len(snapshot.History), snapshot.History[0].Revision)
	}
	oldest := snapshot.GetLatest().Revision - retainedTextCount + 1
	if _, err := snapshot.FindRetained(oldest); err != nil {
		t.Error(err)
	}
	if _, err := snapshot.FindRetained(oldest - 1); !errors.Is(err, ErrUnknownRevision) {
		t.Errorf("revision %d returned %v, expected ErrUnknownRevision", oldest-1, err)
	}
}
