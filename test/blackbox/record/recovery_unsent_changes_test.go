//go:build blackbox

package record

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// POL-3: a route that its source resends with no-export is withdrawn before End-of-RIB, also after the loss of both processors.
func TestEveryRouteResentWithNoExportIsWithdrawn(t *testing.T) { runTableResentWithNoExport(t, true) }
func TestEveryRouteResentWithNoExportIsWithdrawnControl(t *testing.T) {
	runTableResentWithNoExport(t, false)
}

func runTableResentWithNoExport(t *testing.T, losesProcessors bool) {
	if !runInNamespace(t) {
		return
	}
	const prefixCount = 150_000
	r := newRouter(t, true, 120*time.Second, prefixCount)
	source, receiver := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1})
	var resentTable []byte
	for prefixIndex := range prefixCount {
		announced := route{version: uint32(1 + prefixIndex), pathLength: 1}
		source.setRoute(prefixIndex, announced)
		body := source.encodeAnnouncement(announced, []int{prefixIndex})[19+2:]
		attributesEnd := 2 + int(binary.BigEndian.Uint16(body))
		attributes := wire.AppendAttribute(slices.Clone(body[2:attributesEnd]), 8, 0xc0, []byte{0xff, 0xff, 0xff, 0x01})
		resentTable = append(resentTable, wire.EncodeUpdate(nil, attributes, body[attributesEnd:])...)
	}
	r.startConverged()
	source.sendPauseCount.Add(1)
	if losesProcessors {
		r.forceTakeoverWithoutTables()
	} else {
		source.closeSession(true, false)
	}
	r.waitUntil(10*time.Second, "the new session", func() bool {
		source.Mutex.Lock()
		defer source.Mutex.Unlock()
		return source.IsEstablished && source.DisconnectCount > 0
	})
	source.sendMessage(resentTable)
	if !pollCondition(20*time.Second, func() bool { return receiver.countRoutesFrom(source.index) == 0 }) {
		t.Errorf("20 s after their source has resent them with no-export, the receiver has %d of %d routes, expected 0",
			receiver.countRoutesFrom(source.index), prefixCount)
	}
}

// GR-13: withdrawals that were unsent at the loss of both processors do not wait for End-of-RIB, however many they are.
func TestManyUnsentWithdrawalsAfterLossOfBothProcessors(t *testing.T) {
	runManyUnsentWithdrawals(t, 20_000)
}
func TestManyUnsentWithdrawalsAfterLossOfBothProcessorsControl(t *testing.T) {
	runManyUnsentWithdrawals(t, 2000)
}

func runManyUnsentWithdrawals(t *testing.T, withdrawalCount int) {
	if !runInNamespace(t) {
		return
	}
	const stableCount = 300_000
	r := newRouter(t, true, 120*time.Second, stableCount+withdrawalCount)
	stable, withdrawing := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1})
	receiver := r.addSpeaker(speakerOptions{card: 2})
	stable.addStableRoutes(withdrawalCount, stableCount, 1)
	withdrawing.addStableRoutes(0, withdrawalCount, 1)
	r.startConverged()
	receiver.readPauseCount.Add(1)
	for family := range uint16(2) { // The table fills the receiver's connection.
		receiver.sendMessage(wire.EncodeRouteRefresh(1 + family))
	}
	time.Sleep(time.Second)
	for prefixIndex := range withdrawalCount {
		withdrawing.setRoute(prefixIndex, route{})
	}
	r.waitUntil(10*time.Second, "the removal from the FIB", func() bool { return r.countFIBEntries(receiver.card, withdrawing) == 0 })
	stable.markerPauseCount.Add(1)
	r.forceTakeoverWithoutTables()
	time.Sleep(2 * time.Second)
	receiver.readPauseCount.Add(-1)
	if !pollCondition(15*time.Second, func() bool { return receiver.countRoutesFrom(withdrawing.index) == 0 }) {
		t.Errorf("15 s after it has resumed reading, the receiver has %d of the %d withdrawn routes, expected 0",
			receiver.countRoutesFrom(withdrawing.index), withdrawalCount)
	}
}
