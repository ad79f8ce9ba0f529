// Package support collects the state of a router into one archive for a bug report.
//
// It reads only the API, which redacts passwords, and the logs and crash reports. It never opens a
// file that holds credentials or config text.
package support

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
)

const (
	// itemTimeout limits how long a paused process delays the bundle.
	itemTimeout = 5 * time.Second
	// maximumRequestCount leaves most of the gateway's connections to other clients.
	maximumRequestCount = 32
)

// item is one file of the bundle.
type item struct {
	name    string
	collect func(ctx context.Context, writer io.Writer) error
	content bytes.Buffer
	err     error
}

// activePaths are the requests to the active processor, by file name. A feature that is not configured has no file.
var activePaths = [][2]string{
	{"bgp-summary.json", "/v1/bgp/summary"},
	{"config-history.json", "/v1/config/history"},
	{"management.json", "/v1/management"},
	{"bmp.json", "/v1/bmp"},
	{"rpki.json", "/v1/rpki"},
	{"isis-database.json", "/v1/isis/database"},
	{"isis-routes.json", "/v1/isis/routes"},
}

// Result describes a bundle.
type Result struct {
	FileCount int `json:"file_count"`
	// Missing says for each absent file why it could not be read. The bundle has the same list.
	Missing []string `json:"missing"`
}

// WriteBundle writes a gzip-compressed tar archive of whatever the router of client can still report.
func WriteBundle(ctx context.Context, client *api.Client, writer io.Writer) (Result, error) {
	items := append(listRouterItems(client), &item{name: "crashes.json", collect: encodeJSON(client.ListCrashes)})
	for _, member := range client.ListMembers() {
		items = append(items, listProcessItems(client, member)...)
	}
	var collectors errgroup.Group
	collectors.SetLimit(maximumRequestCount)
	for _, item := range items {
		collectors.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, itemTimeout)
			defer cancel()
			item.err = item.collect(ctx, &item.content)
			return nil
		})
	}
	_ = collectors.Wait() // Each item has its own error.
	if err := ctx.Err(); err != nil {
		return Result{}, err
	}
	return writeArchive(writer, items)
}

func listRouterItems(client *api.Client) []*item {
	items := []*item{{name: "config.yaml", collect: func(ctx context.Context, writer io.Writer) error {
		committed, err := client.GetConfig(ctx, 0)
		if err == nil {
			_, err = io.WriteString(writer, tokenHash.ReplaceAllString(committed.Text, config.Redacted))
		}
		return err
	}}}
	for _, entry := range activePaths {
		open := func(ctx context.Context) (io.ReadCloser, error) { return client.OpenActive(ctx, entry[1]) }
		items = append(items, &item{name: entry[0], collect: copyResponse(open)})
	}
	return items
}

// tokenHash matches the hash of a token, from which a weak token could be guessed.
var tokenHash = regexp.MustCompile(`[0-9A-Fa-f]{64}`)

func listProcessItems(client *api.Client, member fabric.Member) []*item {
	copyLog := func(ctx context.Context, writer io.Writer) error { return client.CopyLog(ctx, writer, member) }
	items := []*item{{name: member.String() + "/log", collect: copyLog}}
	status := [2]string{"card.json", "/v1/card"}
	if member.IsProcessor() {
		status = [2]string{"redundancy.json", "/v1/redundancy"}
	}
	for _, entry := range [][2]string{
		status, {"process.json", "/v1/process"}, {"metrics.txt", "/metrics"}, {"goroutines.txt", "/debug/pprof/goroutine?debug=1"},
	} {
		open := func(ctx context.Context) (io.ReadCloser, error) { return client.Open(ctx, member, entry[1]) }
		items = append(items, &item{name: member.String() + "/" + entry[0], collect: copyResponse(open)})
	}
	return items
}

func copyResponse(open func(context.Context) (io.ReadCloser, error)) func(context.Context, io.Writer) error {
	return func(ctx context.Context, writer io.Writer) error {
		response, err := open(ctx)
		if err != nil {
			return err
		}
		defer response.Close()
		_, err = io.Copy(writer, response)
		return err
	}
}

func encodeJSON[Value any](query func(context.Context) (Value, error)) func(context.Context, io.Writer) error {
	return func(ctx context.Context, writer io.Writer) error {
		value, err := query(ctx)
		if err != nil {
			return err
		}
		return json.NewEncoder(writer).Encode(value)
	}
}

func writeArchive(writer io.Writer, items []*item) (result Result, err error) {
	compressor, _ := gzip.NewWriterLevel(writer, gzip.BestSpeed) // The level is valid.
	archive, now := tar.NewWriter(compressor), time.Now()
	directory := "nsfr-support-" + now.UTC().Format("20060102T150405Z") + "/"
	addFile := func(name string, content []byte) {
		var indented bytes.Buffer
		if strings.HasSuffix(name, ".json") && json.Indent(&indented, content, "", "  ") == nil {
			content = indented.Bytes()
		}
		if err == nil {
			err = archive.WriteHeader(&tar.Header{Name: directory + name, Mode: 0o600, Size: int64(len(content)), ModTime: now})
		}
		if err == nil {
			_, err = archive.Write(content)
		}
	}
	result.Missing = []string{}
	for _, item := range items {
		if item.err == nil {
			addFile(item.name, item.content.Bytes())
			result.FileCount++
		} else if !errors.Is(item.err, api.ErrNotFound) || strings.HasSuffix(item.name, "/log") {
			result.Missing = append(result.Missing, fmt.Sprintf("%s: %v", item.name, item.err))
		}
	}
	if len(result.Missing) > 0 {
		addFile("missing.txt", []byte(strings.Join(result.Missing, "\n")+"\n"))
	}
	return result, errors.Join(err, archive.Close(), compressor.Close())
}
