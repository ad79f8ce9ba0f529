package linecard

import (
	"log/slog"
	"strings"
	"testing"

	"nsfr/internal/platform/kernelnet"
)

func TestOnlyAnUnusableDeviceLogsAWarning(t *testing.T) {
	const absent, noCarrier = "interface eht1 does not exist", "interface eth1 has no carrier"
	for _, test := range []struct {
		fault, expectedLevel string
		device               kernelnet.Device
	}{
		{absent, "WARN", kernelnet.Device{Fault: absent}},
		{"disabled", "INFO", kernelnet.Device{Fault: absent}},
		{noCarrier, "INFO", kernelnet.Device{Index: 2, Fault: noCarrier}},
		{"", "INFO", kernelnet.Device{}},
	} {
		var output strings.Builder
		changed := &port{fault: test.fault, loggedReason: "card is out of service"}
		changed.logChanges(slog.New(slog.NewTextHandler(&output, nil)), test.device)
		if expected := "level=" + test.expectedLevel + ` msg="port state changed"`; !strings.Contains(output.String(), expected) {
			t.Errorf("the log for the fault %q is %q, expected %s", test.fault, output.String(), expected)
		}
	}
}
