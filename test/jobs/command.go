package jobs

import (
	"fmt"
	"os/exec"
	"strings"
)

// RunCommand runs a build step, and includes its output in the error.
func RunCommand(arguments ...string) error {
	if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

// WithoutCgo is the environment setting with which the Makefile builds the router.
// With cgo the C library would create its threads, stacks and signal handlers.
const WithoutCgo = "CGO_ENABLED=0"
