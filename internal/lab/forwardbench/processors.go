package forwardbench

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
)

// programInterval separates the FIB batches of a case with changes.
const programInterval = 2 * time.Millisecond

// startProcessors runs the elections of two processors in group. It returns the
// winner's programmer once the card follows it.
func startProcessors(ctx context.Context, group *errgroup.Group, addresses layout) (*cardlink.Programmer, error) {
	programmers := make(chan *cardlink.Programmer)
	for slot := range fabric.ProcessorCount {
		group.Go(func() error { return runProcessor(ctx, addresses, fabric.ProcessorMember(slot), programmers) })
	}
	select {
	case programmer := <-programmers:
		_, err := programmer.ReadBack()
		for ; err == nil && !programmer.GetCards()[0].Synchronized; err = ctx.Err() {
			time.Sleep(programInterval)
		}
		return programmer, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func runProcessor(ctx context.Context, addresses layout, member fabric.Member, programmers chan<- *cardlink.Programmer) error {
	directory, err := addresses.createStateDirectory(member)
	if err != nil {
		return err
	}
	endpoint, err := fabric.Listen(addresses.Chassis, member, addresses.Credentials)
	if err != nil {
		return err
	}
	defer endpoint.Close()
	node, err := redundancy.NewNode(redundancy.Options{
		Endpoint: endpoint, StateDirectory: directory, Logger: newErrorLogger(), StartupConfig: []byte("{}"),
		RunActive: func(ctx context.Context, term redundancy.Term) error {
			select {
			case programmers <- cardlink.NewProgrammer(ctx, endpoint, term.Epoch, newErrorLogger()):
			case <-ctx.Done():
			}
			<-ctx.Done()
			return nil
		},
	})
	if err != nil {
		return err
	}
	return node.Run(ctx)
}

// reprogram sends FIB changes in an open loop until ctx ends, and returns the
// rate at which the card has installed them.
func reprogram(ctx context.Context, programmer *cardlink.Programmer, routes *table, changesPerSecond int) float64 {
	start, changeCount := time.Now(), 0
	var sequence uint64
	for changesPerSecond > 0 && ctx.Err() == nil {
		time.Sleep(programInterval)
		dueCount := int(time.Since(start).Seconds() * float64(changesPerSecond))
		sequence, changeCount = programmer.Program(routes.drawChanges(dueCount-changeCount)), dueCount
	}
	if programmer.WaitInstalled(context.WithoutCancel(ctx), sequence) != nil {
		return 0
	}
	return float64(changeCount) / time.Since(start).Seconds()
}
