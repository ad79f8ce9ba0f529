package packaging

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"go.yaml.in/yaml/v4"
)

func TestOnlyAPurgeRemovesTheSecrets(t *testing.T) {
	for action, isRemovalExpected := range map[string]bool{"upgrade": false, "remove": false, "purge": true} {
		root := t.TempDir()
		paths := []string{filepath.Join(root, "var/lib/nsfr/card-0/token"), filepath.Join(root, "etc/nsfr/router.yaml~")}
		for _, path := range paths {
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("secret"), 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		script := exec.CommandContext(t.Context(), "sh", "postrm", action)
		script.Env = append(os.Environ(), "DPKG_ROOT="+root)
		if output, err := script.CombinedOutput(); err != nil {
			t.Fatalf("postrm %s: %v: %s", action, err, output)
		}
		for _, path := range paths {
			if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) != isRemovalExpected {
				t.Errorf("after postrm %s, stat of %s returned %v", action, path, err)
			}
		}
	}
}

// listExemptServices loads needrestart's Perl config files, and prints the services in SERVICES that they exempt.
const listExemptServices = `
	do "./$_" // die "$_: $@$!" for @ARGV;
	for my $service (split " ", $ENV{SERVICES}) {
		print "$service " if grep { $service =~ /$_/ && !$nrconf{override_rc}{$_} } keys %{$nrconf{override_rc}};
	}`

func TestNeedrestartLeavesOnlyTheRouterRunning(t *testing.T) {
	if _, err := exec.LookPath("perl"); err != nil {
		t.Skip("perl is not installed")
	}
	var manifest struct{ Contents []struct{ Src, Dst string } }
	text, err := os.ReadFile("nfpm.yaml")
	if err := errors.Join(err, yaml.Unmarshal(text, &manifest)); err != nil {
		t.Fatal(err)
	}
	var sources []string
	for _, file := range manifest.Contents {
		if isLoaded, _ := filepath.Match("/etc/needrestart/conf.d/*.conf", file.Dst); isLoaded {
			sources = append(sources, file.Src)
		}
	}
	script := exec.CommandContext(t.Context(), "perl", slices.Concat([]string{"-e", listExemptServices}, sources)...)
	script.Dir, script.Env = "..", []string{"SERVICES=nsfr.service nsfr nsfr-other.service ssh.service"}
	if output, err := script.CombinedOutput(); err != nil || string(output) != "nsfr.service nsfr " {
		t.Errorf("the files %v exempt %q with error %v, expected nsfr.service and nsfr", sources, output, err)
	}
}
