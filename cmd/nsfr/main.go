// Command nsfr runs, inspects and tests routers that keep forwarding when their
// route processor fails.
package main

import (
	"os"

	"nsfr/internal/cli"
)

func main() {
	os.Exit(cli.Execute())
}
