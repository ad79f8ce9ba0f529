package route

// IsIGPRoute reports whether e is the route of a destination of the IGP, which no BGP neighbor is sent.
func (e Entry) IsIGPRoute() bool { return e.Source == LocalSource && e.Port.IsRecursive() }
