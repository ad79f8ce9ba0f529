package route

// IsIGPRoute reports whether e is the route of a destination of the IGP. BGP neighbors are sent only a BGP path
// of the same prefix, and the change then has its fingerprint.
func (e Entry) IsIGPRoute() bool { return e.Source == LocalSource && e.Port.IsRecursive() }
