//go:build browser

package report

import (
	"os"
	"os/exec"
	"regexp"
	"testing"
)

// layoutScript inspects the rendered page and puts the problems it finds in the title.
const layoutScript = `<script>
const problems = [];
const getBoxes = selector => [...document.querySelectorAll(selector)].map(element => element.getBoundingClientRect());
if (document.documentElement.scrollWidth > innerWidth) problems.push("the page scrolls horizontally");
if (performance.getEntriesByType("resource").length || document.images.length) problems.push("the page loads a resource");
if (document.body.scrollHeight > 4000) problems.push("the page is taller than 4000 pixels");

const routers = getBoxes("#topology circle"), [frame] = getBoxes("#topology svg");
if (routers.length != 400) problems.push(routers.length + " routers are drawn");
if (routers.some(box => box.width < 3 || box.left < frame.left || box.right > frame.right)) problems.push("a router is too small or clipped");
if (routers.some(left => routers.some(right => left != right && Math.hypot(left.x - right.x, left.y - right.y) < left.width)))
  problems.push("routers overlap");

const getColor = outcome => getComputedStyle(document.querySelector("td[data-outcome=" + outcome + "]")).color;
if (getColor("held") == getColor("violated")) problems.push("a violation has the color of a held promise");

const second = document.querySelectorAll("#takeovers details")[1], timeline = second.querySelector("svg");
const wasVisible = timeline.checkVisibility();
second.querySelector("summary").click();
if (wasVisible || !timeline.checkVisibility()) problems.push("a click does not open the second timeline");
if (getBoxes("#takeovers details[open] text").some(box => box.height < 9)) problems.push("a label is smaller than 9 pixels");
document.title = "problems: [" + problems.join("; ") + "]";
</script>`

func TestFleetReportInChromium(t *testing.T) {
	path, text := writeFleetReport(t)
	if err := os.WriteFile(path, []byte(text+layoutScript), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, windowSize := range []string{"1400,900", "600,900"} {
		arguments := []string{
			"--headless", "--disable-gpu", "--no-first-run", "--disable-background-networking", "--disable-component-update",
			"--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND", "--user-data-dir=" + t.TempDir(), "--window-size=" + windowSize, "--dump-dom",
		}
		if os.Geteuid() == 0 {
			arguments = append(arguments, "--no-sandbox")
		}
		output, err := exec.CommandContext(t.Context(), "chromium", append(arguments, "file://"+path)...).Output()
		if err != nil {
			t.Fatalf("run chromium: %v", err)
		}
		if title := regexp.MustCompile(`<title>.*?</title>`).Find(output); string(title) != "<title>problems: []</title>" {
			t.Errorf("window size %s: %s", windowSize, title)
		}
	}
}
