package runner

import (
	"context"

	"nsfr/internal/lab/record"
)

func init() {
	registerFaults(FaultKind{
		Name: "external", Target: PortTarget, inject: recordExternalFault,
		Summary: "change nothing, but tell the checker of a fault that something else causes, until healed",
		Values:  []string{string(record.Degradation), string(record.LinkCut)},
	})
}

func recordExternalFault(_ context.Context, i *injection) error {
	kind := record.FaultKind(i.Value)
	if _, ports := i.Target.Split(); kind == record.Degradation && ports == "" {
		i.recordLastingEffect(record.Fault{Kind: record.Degradation, Description: "external fault"})
		return nil
	}
	ports, err := i.Target.SelectPorts(i.router.Router)
	for _, port := range ports {
		i.recordLastingEffect(record.Fault{Kind: kind, Port: port.Name, Description: "external " + i.Value + " on port " + port.Name})
	}
	return err
}
