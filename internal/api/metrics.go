package api

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"nsfr/internal/platform/buildinfo"
	"nsfr/internal/platform/logqueue"
)

const scrapeTimeout = 5 * time.Second

// newMetricsHandler builds its registry on the first scrape, so a process that
// is never scraped pays no memory for it.
func newMetricsHandler(handler Handler) http.Handler {
	getExporter := sync.OnceValue(func() http.Handler {
		registry := prometheus.NewRegistry()
		registry.MustRegister(collector{handler}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { getExporter().ServeHTTP(writer, request) })
}

// collector derives metrics from a backend's status at each scrape, so routing
// code updates no metric.
type collector struct {
	handler Handler
}

// Describe sends nothing, because the set of metrics changes with the role.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	sink := metricSink{metrics: metrics}
	sink.withLabel("version", buildinfo.GetVersion()).addGauge("build_info", "The version of the running binary.", 1)
	sink.addCounter("log_dropped_lines_total", "Log lines dropped because the log did not keep up.", logqueue.GetDroppedLineCount())
	c.handler.collectMetrics(ctx, sink)
}

// metricSink emits samples that share a set of labels.
type metricSink struct {
	metrics                 chan<- prometheus.Metric
	labelNames, labelValues []string
}

func (s metricSink) withLabel(name, value string) metricSink {
	return metricSink{s.metrics, append(slices.Clip(s.labelNames), name), append(slices.Clip(s.labelValues), value)}
}

func (s metricSink) addSample(name, help string, valueType prometheus.ValueType, value float64) {
	description := prometheus.NewDesc("nsfr_"+name, help, s.labelNames, nil)
	metric, err := prometheus.NewConstMetric(description, valueType, value, s.labelValues...)
	if err != nil {
		metric = prometheus.NewInvalidMetric(description, err)
	}
	s.metrics <- metric
}

func (s metricSink) addGauge(name, help string, value float64) {
	s.addSample(name, help, prometheus.GaugeValue, value)
}

func (s metricSink) addCounter(name, help string, value uint64) {
	s.addSample(name, help, prometheus.CounterValue, float64(value))
}

func (s metricSink) addFlag(name, help string, isSet bool) {
	var value float64
	if isSet {
		value = 1
	}
	s.addGauge(name, help, value)
}
