//go:build blackbox

package router

import (
	"net/http"
	"strings"
	"testing"
)

func runCommitOfShownConfig(t *testing.T, byteCount int) {
	r := newRouter(t)
	s := r.addSpeaker(64501, speakerOptions{})
	r.startRouter()
	s.neighbor["password"] = "abc"
	text := strings.Join(strings.Fields(r.getConfigText()), "")          // JSON without white space
	text = "&" + strings.Repeat("x", byteCount-len(text)-2) + " " + text // Unlike a comment, an anchor is never dropped.
	status, _ := r.callActive("/v1/config/commit", fields{"text": text})
	assertEqual(t, "the status of the first commit", status, http.StatusOK)
	status, _ = r.callActive("/v1/config/commit", fields{"text": string(r.runCommand("config", "show"))})
	assertEqual(t, "the status of a commit of the shown text", status, http.StatusOK)
}

func TestCommitOfLargestShownConfig(t *testing.T)        { runCommitOfShownConfig(t, 32<<20) }
func TestCommitOfLargestShownConfigControl(t *testing.T) { runCommitOfShownConfig(t, 31<<20) }
