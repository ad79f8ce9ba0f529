package route

// FirstRecursiveNextHop follows the IDs of the ports. Each ID from here to FirstDynamicNextHop stands for
// a destination of the IGP, which the FIB resolves to ports.
const FirstRecursiveNextHop PortID = 1024

// IsRecursive reports whether the next hop is a destination of the IGP.
func (id PortID) IsRecursive() bool { return id >= FirstRecursiveNextHop && id < FirstDynamicNextHop }

// IsPort reports whether the next hop is neither recursive nor dynamic.
func (id PortID) IsPort() bool { return id < FirstRecursiveNextHop }

// Path is a port on a shortest path, and the port that replaces it while it is down, or NoPort.
type Path struct {
	Port, Backup PortID
}
