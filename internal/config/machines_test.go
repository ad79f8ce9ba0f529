package config_test

import (
	"strings"
	"testing"

	"nsfr/internal/config"
)

func TestMachinesAreValidated(t *testing.T) {
	const machines = "machines: {processor-0: 10.7.0.10, processor-1: 10.7.0.11, cards: 10.7.0.12}"
	parseChassis := func(chassis string) (*config.Router, error) {
		return config.Parse("router.yaml", []byte("as: 64500\nrouter_id: 192.0.2.1\nchassis: {"+chassis+"}\n"))
	}
	router, err := parseChassis(machines + `, fabric: "0.0.0.0:1000"`)
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range []string{"10.7.0.10:1000", "10.7.0.11:1001", "10.7.0.12:1002", "10.7.0.12:1003"} {
		if actual := router.Chassis.GetProcessEndpoint(router.Chassis.Fabric, index).String(); actual != expected {
			t.Errorf("process %d has the endpoint %s, expected %s", index, actual, expected)
		}
	}
	for _, test := range [][3]string{
		{", cards: 10.7.0.12", "", "chassis.machines.cards: is required"},
		{"10.7.0.12", "10.7.0.10", "is also the address of processor-0"},
		{"10.7.0.12", "0.0.0.0", "is not a unicast address"},
		{"10.7.0.12", "127.0.0.2", "cannot reach 10.7.0.10"},
		{"10.7.0.12", `"2001:db8::1"`, "cannot reach 10.7.0.10"},
		{"}", "}, fabric: 10.7.0.10:17900", "write only the port"},
		{"}", "}, api: 0.0.0.0:17910", "overlap those of the fabric"},
	} {
		chassis := strings.Replace(machines, test[0], test[1], 1)
		if _, err := parseChassis(chassis); err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("%s has the error %v, expected %q", chassis, err, test[2])
		}
	}
}
