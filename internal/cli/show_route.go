package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
	"nsfr/internal/wire/route"
)

func newShowRouteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "route [ADDRESS|PREFIX]",
		Aliases: []string{"routes"},
		Short:   "Show all paths to a destination and why the best one won, or stream the RIB",
		Example: "  nsfr show route 203.0.113.7\n  nsfr show route --best --family ipv6\n" +
			"  nsfr show route 203.0.113.0/24 --advertised-to 192.0.2.2\n" +
			"  nsfr show route --community '64500:*' --as-path _174_ --within 100.0.0.0/8",
		Args: acceptArguments(0, 1),
	}
	filter := addRouteFilterFlags(command)
	return newClientCommand(command, func(ctx context.Context, call invocation) error {
		if len(call.arguments) == 0 {
			header := routeColumns.appendRow([]byte(routeLegend), "", "Prefix", "Next hop", "MED", "LocPrf", "", "AS path")
			return printStream(call.command, header, appendRouteRows, func(visit func(*api.Route) error) error {
				return call.client.WalkRoutes(call.command.Context(), *filter, visit)
			})
		}
		if *filter != (api.RouteFilter{AdvertisedTo: filter.AdvertisedTo}) {
			return errors.New("all filters but --advertised-to apply only to the whole table, not to one destination")
		}
		destination, err := api.ParseDestination(call.arguments[0])
		if err != nil {
			return err
		}
		if filter.AdvertisedTo.IsValid() {
			return showExport(ctx, call, destination, filter.AdvertisedTo)
		}
		found, err := call.client.LookupRoute(ctx, destination)
		if err != nil {
			return err
		}
		return printResult(call.command, found, printRouteDetails)
	})
}

func addRouteFilterFlags(command *cobra.Command) *api.RouteFilter {
	filter := new(api.RouteFilter)
	command.Flags().BoolVar(&filter.BestOnly, "best", false, "only best paths")
	command.Flags().Func("neighbor", "only paths from the neighbor with this `ADDRESS`", func(text string) (err error) {
		filter.Neighbor, err = api.ParseNeighborAddress(text)
		return err
	})
	command.Flags().Func("advertised-to", "only routes exported to the neighbor with this `ADDRESS`, as it receives them", func(text string) (err error) {
		filter.AdvertisedTo, err = api.ParseNeighborAddress(text)
		return err
	})
	command.Flags().Func("family", "only this address `FAMILY`: ipv4 or ipv6", func(text string) error {
		filter.Family = new(route.Family)
		return filter.Family.UnmarshalText([]byte(text))
	})
	for name, field := range filter.ListParameters() {
		command.Flags().Func(strings.ReplaceAll(name, "_", "-"), searchFlagUsages[name], func(text string) error {
			if *field != "" || text == "" {
				return errors.New("it takes exactly one value")
			}
			*field = text
			_, _, err := filter.Parse()
			return err
		})
	}
	return filter
}

var searchFlagUsages = map[string]string{
	"community": "only paths with this standard, large or extended `COMMUNITY`, or one of a range such as 64500:*",
	"as_path":   "only paths whose AS path matches this `PATTERN`, such as _174_",
	"rpki":      "only paths with this validation `STATE`: valid, invalid or not-found",
	"within":    "only this `PREFIX` and its subnets",
}

const routeLegend = "Status: > best, m multipath, b backup, S stale, x rejected. Origin: i IGP, e EGP, ? incomplete.\n\n"

var (
	routeColumns = columnWidths{3, 24, 20, -6, -6, 0, 0}
	originCodes  = map[string]string{"igp": "i", "egp": "e", "incomplete": "?"}
)

func appendRouteRows(text []byte, printed *api.Route) []byte {
	prefix := printed.Prefix.String()
	for _, path := range printed.Paths {
		status := chooseText(path.Best, ">", "") + chooseText(path.Multipath, "m", "") + chooseText(path.Backup, "b", "") +
			chooseText(path.Stale, "S", "") + chooseText(path.Rejected, "x", "")
		localPreference := chooseText(path.Origin == "" || path.NoLocalPreference, absentValue, strconv.FormatUint(uint64(path.LocalPreference), 10))
		text = routeColumns.appendRow(text, status, prefix, formatAddress(path.NextHop, path.Port),
			cmp.Or(formatMED(path.MED), absentValue), localPreference, "", strings.TrimSpace(path.ASPath+" "+originCodes[path.Origin]))
	}
	return text
}

func formatMED(med *uint32) string {
	if med == nil {
		return ""
	}
	return strconv.FormatUint(uint64(*med), 10)
}

func printRouteDetails(output *textOutput, printed api.Route) {
	output.printLine("%s, %d %s", printed.Prefix, len(printed.Paths), chooseText(len(printed.Paths) == 1, "path", "paths"))
	for _, path := range printed.Paths {
		output.printLine("\n%s From %s%s%s%s", chooseText(path.Best, ">", " "), formatAddress(path.Neighbor, "this router"),
			chooseText(path.Multipath, ", multipath", ""), chooseText(path.Backup, ", backup", ""), chooseText(path.Stale, ", stale", ""))
		output.printField("    "+chooseText(path.Best, "Best", chooseText(path.Rejected, "Rejected", "Not best")), formatReason(&path))
		printPathDetails(output, &path, "Import")
	}
}

func printPathDetails(output *textOutput, path *api.Path, direction string) {
	printTerms(output, path, direction)
	output.printField("    Next hop", formatAddress(path.NextHop, ""))
	output.printField("    Port", path.Port)
	if path.Origin == "" {
		return
	}
	output.printField("    AS path", cmp.Or(path.ASPath, "empty"))
	output.printField("    Origin", path.Origin)
	output.printField("    RPKI", strings.TrimSuffix(path.RPKI+": "+path.RPKIReason, ": "))
	output.printField("    Local preference", chooseText(path.NoLocalPreference, "", fmt.Sprint(path.LocalPreference)))
	output.printField("    MED", formatMED(path.MED))
	output.printField("    Communities", strings.Join(path.Communities, " "))
	output.printField("    Large communities", strings.Join(path.LargeCommunities, " "))
	output.printField("    Extended communities", strings.Join(path.ExtendedCommunities, " "))
	output.printField("    Only to customer", chooseText(path.OnlyToCustomer == 0, "", fmt.Sprint(path.OnlyToCustomer)))
	output.printField("    Originator", path.OriginatorID)
	output.printField("    Cluster list", strings.Join(path.ClusterList, " "))
	output.printField("    Atomic aggregate", chooseText(path.AtomicAggregate, "yes", ""))
	output.printField("    Aggregator", path.Aggregator)
	isPrinted := func(attribute string) bool {
		return strings.HasPrefix(attribute, "16:") || strings.HasPrefix(attribute, "35:")
	}
	output.printField("    Other attributes", strings.Join(slices.DeleteFunc(path.Other, isPrinted), " "))
}
