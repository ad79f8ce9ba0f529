package gateway

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
)

const (
	// scrapeTimeout limits how long a paused process delays a scrape. The default of Prometheus is 10 s.
	scrapeTimeout = 3 * time.Second
	processLabel  = "process"
)

// newMetricsHandler serves the metrics of all processes, each with the name of its process as a label.
func newMetricsHandler(client *api.Client) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), scrapeTimeout)
		defer cancel()
		members := client.ListMembers()
		gatherers := make(prometheus.Gatherers, len(members))
		var scrapes sync.WaitGroup
		for index, member := range members {
			scrapes.Go(func() {
				families := scrapeProcess(ctx, client, member)
				gatherers[index] = prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) { return families, nil })
			})
		}
		scrapes.Wait()
		// During an upgrade, two releases may describe one metric differently.
		promhttp.HandlerFor(gatherers, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError}).ServeHTTP(writer, request)
	})
}

func scrapeProcess(ctx context.Context, client *api.Client, member fabric.Member) []*dto.MetricFamily {
	families, err := readMetrics(ctx, client, member)
	up := &dto.Gauge{Value: new(1.0)}
	if err != nil {
		families, up.Value = nil, new(0.0)
	}
	families = append(families, &dto.MetricFamily{
		Name: new("nsfr_process_up"), Help: new("Whether the process has answered this scrape."), Type: dto.MetricType_GAUGE.Enum(),
		Metric: []*dto.Metric{{Gauge: up}},
	})
	label := &dto.LabelPair{Name: new(processLabel), Value: new(member.String())}
	for _, family := range families {
		for _, metric := range family.Metric {
			metric.Label = append(metric.Label, label)
		}
	}
	return families
}

func readMetrics(ctx context.Context, client *api.Client, member fabric.Member) ([]*dto.MetricFamily, error) {
	response, err := client.Open(ctx, member, "/metrics")
	if err != nil {
		return nil, err
	}
	defer response.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response)
	return slices.Collect(maps.Values(families)), err
}
