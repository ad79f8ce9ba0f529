package binarycodec

import (
	"bytes"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestStateHasPrivateFieldsAndMonotonicTimes(t *testing.T) {
	type deadline struct{ time.Time }
	type state struct {
		mutex     sync.Mutex
		count     atomic.Int64
		Hidden    []byte `json:"-"`
		buffer    bytes.Buffer
		deadlines map[netip.Addr]*deadline
		unset     time.Time
		callback  func() `handover:"-"`
	}
	address, expected := netip.MustParseAddr("fe80::1%eth0"), time.Now().Add(time.Hour)
	original := &state{Hidden: []byte("hidden"), deadlines: map[netip.Addr]*deadline{address: {expected}}, callback: t.Fail}
	original.count.Store(-7)
	original.buffer.WriteString("read, unread")
	original.buffer.Next(len("read, "))
	original.mutex.Lock()
	copied, err := DecodeState[state](AppendState(nil, original))
	if err != nil {
		t.Fatal(err)
	}
	if copied.count.Load() != -7 || string(copied.Hidden) != "hidden" || copied.buffer.String() != "unread" ||
		copied.deadlines[address].Sub(expected) != 0 || !copied.unset.IsZero() || copied.callback != nil || !copied.mutex.TryLock() {
		t.Errorf("the copy is %+v, expected %+v without its lock and callback", copied, original)
	}
}
