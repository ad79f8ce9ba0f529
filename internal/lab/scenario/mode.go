package scenario

import "strings"

// Mode limits a step or an expectation to one recovery mode. The zero Mode stands for both.
type Mode string

const (
	modeNonstopRouting  = "nonstop-routing"
	modeGracefulRestart = "graceful-restart"
)

// UnmarshalText implements encoding.TextUnmarshaler and ignores letter case.
func (m *Mode) UnmarshalText(text []byte) error {
	*m = Mode(strings.ToLower(string(text)))
	return validateChoice("mode", string(text), modeNonstopRouting, modeGracefulRestart)
}

func (m Mode) includes(hasNonstopRouting bool) bool {
	return m == "" || (m == modeNonstopRouting) == hasNonstopRouting
}
