package rcu

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestReplaceWaitsOnlyForTheEarlierReadSection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pointer Pointer[string]
		var hasReturned atomic.Bool
		pointer.Replace(new("old"))
		pointer.Acquire()
		go func() {
			pointer.Replace(new("new"))
			hasReturned.Store(true)
		}()
		if time.Sleep(time.Second); hasReturned.Load() || pointer.IsQuiescent() {
			t.Error("Replace returned, or the pointer is quiescent, during a read section")
		}
		pointer.Release()
		value := pointer.Acquire()
		if time.Sleep(time.Second); !hasReturned.Load() || *value != "new" {
			t.Errorf("in the next read section, the value is %q and hasReturned is %t", *value, hasReturned.Load())
		}
	})
}
