package route

import (
	"net/netip"
	"strings"
)

// AddressList is a set of addresses as text, so that a struct with one stays comparable.
type AddressList string

// NewAddressList returns the list of addresses, which are sorted and distinct.
func NewAddressList(addresses []netip.Addr) AddressList {
	texts := make([]string, len(addresses))
	for index, address := range addresses {
		texts[index] = address.String()
	}
	return AddressList(strings.Join(texts, " "))
}

// All yields the addresses.
func (l AddressList) All(yield func(netip.Addr) bool) {
	for text := range strings.FieldsSeq(string(l)) {
		if address, err := netip.ParseAddr(text); err == nil && !yield(address) {
			return
		}
	}
}
