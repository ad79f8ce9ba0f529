package isis

// GREProtocolType marks an OSI PDU in GRE (RFC 3147).
const GREProtocolType = 0x00fe

var (
	// AllIntermediateSystems is the destination of PDUs on point-to-point Ethernet (RFC 5309 section 4.1).
	AllIntermediateSystems = [6]byte{0x09, 0x00, 0x2b, 0x00, 0x00, 0x05}
	// AllLevel2Systems is the destination that some routers use instead.
	AllLevel2Systems = [6]byte{0x01, 0x80, 0xc2, 0x00, 0x00, 0x15}
)
