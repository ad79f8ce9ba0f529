//go:build interop

package interop

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"text/template"

	"nsfr/internal/wire/route"
	"nsfr/test/testbed"
)

// link is a dual-stack veth pair, seen from its first end. Its fields are
// exported for the config templates.
type link struct {
	Name          string
	Local, Remote [route.FamilyCount]netip.Addr
	RemoteAS      uint32
}

// newLink uses 192.0.2.(4*index)/30 and 2001:db8:(index)::/64.
func newLink(index int, local, remote *testbed.Namespace, remoteAS uint32) link {
	l := link{Name: fmt.Sprintf("link%d", index), RemoteAS: remoteAS}
	testbed.Connect(l.Name, local, remote)
	addAddresses := func(n *testbed.Namespace, host int) [route.FamilyCount]netip.Addr {
		ipv4, ipv6 := fmt.Sprintf("192.0.2.%d", 4*index+host), fmt.Sprintf("2001:db8:%d::%d", index, host)
		n.AddAddresses(l.Name, ipv4+"/30")
		n.AddAddresses(l.Name, ipv6+"/64")
		return [route.FamilyCount]netip.Addr{netip.MustParseAddr(ipv4), netip.MustParseAddr(ipv6)}
	}
	l.Local, l.Remote = addAddresses(local, 1), addAddresses(remote, 2)
	return l
}

// useLinkLocalAddresses leaves only the second end with a global IPv6 address.
func (l *link) useLinkLocalAddresses(local, remote *testbed.Namespace) {
	local.Run("ip", "-6", "address", "flush", "dev", l.Name)
	remote.Run("ip", "-6", "address", "flush", "dev", l.Name, "scope", "link")
	local.AddAddresses(l.Name, "fe80::1/64")
	remote.AddAddresses(l.Name, "fe80::2/64")
	l.Local[route.IPv6], l.Remote[route.IPv6] = netip.MustParseAddr("fe80::1"), netip.MustParseAddr("fe80::2")
}

func renderTemplate(t *testing.T, fileName string, data any) string {
	t.Helper()
	parsed, err := template.ParseFiles("testdata/" + fileName)
	testbed.RequireNoError(t, err)
	var text strings.Builder
	testbed.RequireNoError(t, parsed.Execute(&text, data))
	return text.String()
}
