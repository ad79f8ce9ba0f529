package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/config"
	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/route"
	"nsfr/internal/wire/rtr"
)

// maxRoutableLengths are the longest prefixes that the import policies of policies.yaml accept.
var maxRoutableLengths = map[route.Family]uint8{route.IPv4: 24, route.IPv6: 48}

// encodeRecords returns the PDUs of one record for each of the first minimumCount routable prefixes, and for the routable
// subnets of those. So a route is invalid only if the import policy rejects it for its length too, and the checker's
// model, which knows no RPKI, holds.
func encodeRecords(universe *workload.Universe, minimumCount int) (encoded []byte, recordCount int) {
	feed := universe.NewFeed(workload.FeedSpec{AS: 64496})
	var attributes workload.Attributes
	var covering route.Prefix
	for index := range uint32(universe.Len()) {
		prefix := universe.GetPrefix(index)
		if prefix.Length > maxRoutableLengths[prefix.Family] {
			continue
		}
		if recordCount == 0 || !covering.NetIP().Contains(prefix.Addr()) {
			if recordCount >= minimumCount {
				break
			}
			covering = prefix
		}
		feed.GetAttributes(index, 0, &attributes)
		record := rtr.PDU{
			Version: rtr.LatestVersion, Type: rtr.IPv4Prefix, Prefix: prefix, MaxLength: prefix.Length, IsAnnouncement: true,
			AS: attributes.ASPath[len(attributes.ASPath)-1],
		}
		if prefix.Family == route.IPv6 {
			record.Type = rtr.IPv6Prefix
		}
		encoded = record.Append(encoded)
		recordCount++
	}
	return encoded, recordCount
}

// serveRecords is an RPKI cache whose records never change. It returns when listener is closed.
func serveRecords(listener net.Listener, records []byte) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			for reader := bufio.NewReaderSize(connection, rtr.MaxSize); ; {
				if answerQuery(connection, reader, records) != nil {
					return
				}
			}
		}()
	}
}

func answerQuery(connection net.Conn, reader *bufio.Reader, records []byte) error {
	query, err := rtr.Read(reader)
	if err != nil {
		return err
	}
	if query.Type != rtr.ResetQuery {
		records = nil
	}
	start := rtr.PDU{Version: rtr.LatestVersion, Type: rtr.CacheResponse}
	end := rtr.PDU{Version: rtr.LatestVersion, Type: rtr.EndOfData}
	end.Timers = rtr.Timers{Refresh: time.Hour, Retry: time.Minute, Expire: 2 * time.Hour}
	response := net.Buffers{start.Append(nil), records, end.Append(nil)}
	_, err = response.WriteTo(connection)
	return err
}

// startOriginValidation starts a cache that runs until ctx ends, and makes every import policy reject invalid routes.
// It returns when both processors have evaluated all routes with the records. A later commit of the lab would undo it.
func (t *testbed) startOriginValidation(ctx context.Context) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	records, recordCount := encodeRecords(t.Universe, t.options.RPKIRecordCount)
	go serveRecords(listener, records)

	var change strings.Builder
	fmt.Fprintf(&change, "rpki: {caches: [%q]}\n", listener.Addr())
	change.WriteString("policies: {origin: [{match: {rpki: invalid}, action: reject}]}\nneighbors:\n")
	for _, neighbor := range t.router.Config.Neighbors {
		chain := config.NewPolicyChain("origin", string(neighbor.Import))
		fmt.Fprintf(&change, "  - {address: %q, import: [%s]}\n", neighbor.Address, chain)
	}
	request := api.CommitRequest{RequestID: "origin-validation", Text: change.String(), Merge: true}
	if _, err := t.router.Client.Commit(ctx, request); err != nil {
		return err
	}
	err = t.waitFor(ctx, "the RPKI records", func(ctx context.Context) error {
		return wait.Poll(ctx, statusPollInterval, func() error {
			status, err := t.router.Client.GetRPKI(ctx)
			if heldCount := status.IPv4RecordCount + status.IPv6RecordCount; err == nil && heldCount != recordCount {
				return fmt.Errorf("the router has %d records, expected %d", heldCount, recordCount)
			}
			return err
		})
	})
	t.result.Figures.add("rpki_record_count", float64(recordCount))
	return errors.Join(err, t.WaitUntilQuiet(ctx, t.options.Timeout), t.waitForIdleStandby(ctx))
}

// waitForIdleStandby waits for the standby's own pass through the table, which no status reports.
func (t *testbed) waitForIdleStandby(ctx context.Context) error {
	const samplePeriod, idleCores = 500 * time.Millisecond, 0.1
	if err := t.findActive(ctx); err != nil {
		return err
	}
	pid, _ := t.router.FindProcess(t.router.GetMembers()[1-t.activeSlot.Load()])
	return t.waitFor(ctx, "an idle standby", func(ctx context.Context) error {
		return wait.Poll(ctx, statusPollInterval, func() error {
			before := t.sampleCPU()
			if err := wait.Sleep(ctx, samplePeriod); err != nil {
				return err
			}
			if cores := (t.sampleCPU().secondsByPID[pid] - before.secondsByPID[pid]) / samplePeriod.Seconds(); cores > idleCores {
				return fmt.Errorf("the standby uses %.2f cores, expected at most %.2f", cores, idleCores)
			}
			return nil
		})
	})
}
