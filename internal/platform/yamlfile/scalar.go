package yamlfile

import (
	"encoding"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"reflect"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"
)

var textUnmarshalerType = reflect.TypeFor[encoding.TextUnmarshaler]()

// IsScalarType reports whether a value of valueType is written as one YAML scalar.
func IsScalarType(valueType reflect.Type) bool {
	switch valueType.Kind() {
	case reflect.Pointer:
		return IsScalarType(valueType.Elem())
	case reflect.Struct, reflect.Map, reflect.Slice:
		return reflect.PointerTo(valueType).Implements(textUnmarshalerType)
	default:
		return true
	}
}

// decodeScalar lets the target's type decide how text is read, not YAML's
// implicit typing, so that "010" is ten and the name "no" is a string.
func decodeScalar(node *yaml.Node, target reflect.Value) error {
	if node.Kind != yaml.ScalarNode {
		return errors.New(`expected a single value, found a list or a mapping (a value that starts with "[" or "{" needs quotes)`)
	}
	if isNull(node) {
		return errors.New("the value is missing")
	}
	text := strings.TrimSpace(node.Value)
	switch pointer := target.Addr().Interface().(type) {
	case encoding.TextUnmarshaler:
		return describeTextError(text, target.Type(), pointer.UnmarshalText([]byte(text)))
	case *time.Duration:
		duration, err := time.ParseDuration(strings.ToLower(strings.ReplaceAll(text, " ", "")))
		if err != nil {
			return fmt.Errorf("%q is not a duration with a unit, such as 50ms, 90s or 2m", text)
		}
		*pointer = duration
		return nil
	}
	switch target.Kind() {
	case reflect.String:
		target.SetString(node.Value)
		return nil
	case reflect.Bool:
		return decodeBool(text, target)
	default:
		return decodeNumber(text, target)
	}
}

// addressForms replaces the errors of net/netip, which name Go functions.
var addressForms = map[string]string{
	"netip.Addr":     "an IP address",
	"netip.AddrPort": `an address and port, such as 192.0.2.1:179 or "[2001:db8::1]:179"`,
	"netip.Prefix":   "a prefix, such as 192.0.2.0/24",
}

func describeTextError(text string, valueType reflect.Type, err error) error {
	if err == nil {
		return nil
	}
	if prefix, prefixError := netip.ParsePrefix(text); prefixError == nil && valueType == reflect.TypeFor[netip.Addr]() {
		return fmt.Errorf("%q is not an IP address: write %s, without a prefix length", text, prefix.Addr())
	}
	if form, ok := addressForms[valueType.String()]; ok {
		return fmt.Errorf("%q is not %s", text, form)
	}
	return err
}

// describeASDot returns the end of an error message for an AS number in the
// asdot notation of RFC 5396, and otherwise "".
func describeASDot(field Path, text string) string {
	var high, low uint16
	if _, err := fmt.Sscanf(text+"\n", "%d.%d\n", &high, &low); err != nil || len(field) == 0 || field[len(field)-1] != "as" {
		return ""
	}
	return fmt.Sprintf(": write the asdot number %s as %d", text, uint32(high)<<16|uint32(low))
}

func decodeBool(text string, target reflect.Value) error {
	switch strings.ToLower(text) {
	case "true", "yes", "on":
		target.SetBool(true)
	case "false", "no", "off":
		target.SetBool(false)
	default:
		return fmt.Errorf("%q is neither true nor false", text)
	}
	return nil
}

func decodeNumber(text string, target reflect.Value) error {
	digits := strings.ReplaceAll(text, "_", "")
	switch {
	case target.CanInt():
		value, err := strconv.ParseInt(digits, 10, target.Type().Bits())
		if err != nil {
			return fmt.Errorf("%q is not a decimal integer of at most %d bits", text, target.Type().Bits())
		}
		target.SetInt(value)
	case target.CanUint():
		value, err := strconv.ParseUint(digits, 10, target.Type().Bits())
		if err != nil {
			return fmt.Errorf("%q is not a decimal integer from 0 to %d", text, uint64(math.MaxUint64)>>(64-target.Type().Bits()))
		}
		target.SetUint(value)
	case target.CanFloat():
		value, err := strconv.ParseFloat(digits, 64)
		if err != nil || math.IsNaN(value) || math.IsInf(value, 0) {
			return fmt.Errorf("%q is not a number", text)
		}
		target.SetFloat(value)
	default:
		return fmt.Errorf("type %s cannot be decoded", target.Type())
	}
	return nil
}
