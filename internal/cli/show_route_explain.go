package cli

import (
	"context"
	"net/netip"
	"strings"

	"nsfr/internal/api"
)

func showExport(ctx context.Context, call invocation, destination netip.Prefix, receiver netip.Addr) error {
	found, err := call.client.ExplainExport(ctx, destination, receiver)
	if err != nil {
		return err
	}
	return printResult(call.command, found, func(output *textOutput, printed api.Route) {
		for _, path := range printed.Paths {
			output.printLine("%s is %sadvertised to %s\n", printed.Prefix, chooseText(path.Rejected, "not ", ""), receiver)
			output.printField("    Reason", formatReason(&path))
			output.printField("    Learned from", formatAddress(path.Neighbor, ""))
			printPathDetails(output, &path, "Export")
		}
	})
}

// formatReason adds the deciding term to a rejection by a policy.
func formatReason(path *api.Path) string {
	switch last := len(path.Terms) - 1; {
	case !path.Rejected || !strings.HasSuffix(path.Reason, " policy"):
		return path.Reason
	case last < 0 || path.Terms[last].Action == "":
		return path.Reason + ": no term accepts it"
	default:
		return path.Reason + " " + path.Terms[last].String()
	}
}

// printTerms omits a term without an effect.
func printTerms(output *textOutput, path *api.Path, direction string) {
	for _, term := range path.Terms {
		effect := strings.TrimSpace(chooseText(term.Set == "", "", "set "+term.Set) + " " + term.Action)
		if effect != "" {
			output.printField("    "+direction+" policy", term.String()+": "+effect)
		}
	}
}
