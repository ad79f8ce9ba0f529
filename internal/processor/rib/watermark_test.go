package rib

import (
	"testing"

	"nsfr/internal/wire/route"
)

func TestWatermarkPrecedesTheChangesFromWhileNonstopRoutingWasOff(t *testing.T) {
	prefixes := makePrefixes(0, 10)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, _ *testStandby) {
		setNonstopRouting := func(isEnabled bool) {
			settings := nonstopSettings
			settings.NonstopRouting = isEnabled
			r.Commit(func(tx *Transaction) { tx.SetSettings(settings) })
			waitUntilIdle()
		}
		receiver := r.sessions[2].receiver
		setNonstopRouting(false)
		receiver.setBlocked(true)
		r.sessions[0].announce(t, testPath{port: route.FirstPort, asPath: []uint32{1}, communities: []uint32{7}}, prefixes...)
		waitUntilIdle()
		setNonstopRouting(true)
		journalStart, batches := r.CopyInstalled()
		batches(func([]route.Change) bool { return false })
		assertEqual(t, "the blocked watermark precedes the journal", receiver.getWatermarks()[route.IPv4].Sequence < journalStart, true)
		receiver.setBlocked(false)
		waitUntilIdle()
		for _, watermark := range receiver.getWatermarks() {
			assertEqual(t, "watermark after the changes", watermark.Sequence, journalStart)
		}
	})
}
