package route

// FirstRecursiveNextHop follows the IDs of the ports. Each ID from here on stands for a destination of the IGP,
// which the FIB resolves to ports.
const FirstRecursiveNextHop PortID = 1024

// IsRecursive reports whether the next hop is a destination of the IGP instead of a port.
func (id PortID) IsRecursive() bool { return id >= FirstRecursiveNextHop }

// Path is a port on a shortest path, and the port that replaces it while it is down, or NoPort.
type Path struct {
	Port, Backup PortID
}
