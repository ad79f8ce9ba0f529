// Package fleet works on many routers at once, as a client of their management endpoints.
//
// There is no controller. An inventory file names the routers, and a Rollout keeps its progress in a
// local file. What a router has done is always read from that router, so any step can be repeated.
package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"

	"nsfr/internal/api"
	"nsfr/internal/config"
	"nsfr/internal/platform/yamlfile"
)

// maximumRouterCount keeps one connection to each router within the descriptor limit.
const maximumRouterCount = 10_000

// inventoryFile is the format of an inventory. Its paths start at its own directory.
type inventoryFile struct {
	TokenFile string           `yaml:"token_file"`
	Routers   []inventoryEntry `yaml:"routers"`
}

type inventoryEntry struct {
	Name string `yaml:"name"`
	// Host defaults to Name.
	Host        string `yaml:"host"`
	Fingerprint string `yaml:"fingerprint"`
	CAFile      string `yaml:"ca_file"`
	TokenFile   string `yaml:"token_file"`
}

// Router is an entry of an inventory.
type Router struct {
	Name string
	api.Remote
}

// LoadInventory returns the routers in the order of the file. tokenFile, unless empty, replaces the tokens that
// it names. defaultTokenFile applies to a router for which it names none.
func LoadInventory(inventoryPath, tokenFile, defaultTokenFile string) ([]Router, error) {
	var file inventoryFile
	document, err := yamlfile.Load(inventoryPath, &file)
	if err != nil {
		return nil, err
	}
	if count := len(file.Routers); count == 0 || count > maximumRouterCount {
		err := yamlfile.Errorf(yamlfile.Path{"routers"}, "has %d routers, expected 1 to %d", count, maximumRouterCount)
		return nil, document.Locate(err)
	}
	resolve := func(path string) string {
		if path == "" || filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(filepath.Dir(inventoryPath), path)
	}
	routers, tokens := make([]Router, len(file.Routers)), map[string]string{}
	isNameUsed, nameByHost := map[string]bool{}, map[string]string{}
	for index, entry := range file.Routers {
		entry.CAFile = resolve(entry.CAFile)
		entry.TokenFile = cmp.Or(tokenFile, resolve(entry.TokenFile), resolve(file.TokenFile), defaultTokenFile)
		router, err := entry.load(tokens)
		if other, isUsed := nameByHost[router.Host]; err == nil && isUsed {
			err = fmt.Errorf("router %s has the host %s too", other, router.Host)
		} else if err == nil && isNameUsed[router.Name] {
			err = fmt.Errorf("another router has the name %s", router.Name)
		}
		if err != nil {
			return nil, document.Locate(yamlfile.Errorf(yamlfile.Path{"routers", index}, "%w", err))
		}
		routers[index], isNameUsed[router.Name], nameByHost[router.Host] = router, true, router.Name
	}
	return routers, nil
}

// load reads the files of the entry. tokens has those that were read before, by path.
func (e inventoryEntry) load(tokens map[string]string) (router Router, err error) {
	router.Name = e.Name
	switch {
	case config.CheckTokenName(e.Name) != nil:
		return router, fmt.Errorf("name %q is not a word of letters, digits, or the characters . _ @ -", e.Name)
	case e.TokenFile == "":
		return router, errors.New("it has no token: set token_file, or pass --token-file")
	case e.Fingerprint != "" && e.CAFile != "":
		return router, errors.New("it has both fingerprint and ca_file")
	case e.Fingerprint != "":
		router.Fingerprint, err = api.ParseFingerprint(e.Fingerprint)
	case e.CAFile != "":
		router.CertificatePEM, err = api.ReadCertificateFile(e.CAFile)
	}
	if err == nil {
		router.Host, err = api.ParseHost(cmp.Or(e.Host, e.Name))
	}
	if err == nil && tokens[e.TokenFile] == "" {
		tokens[e.TokenFile], err = api.ReadTokenFile(e.TokenFile)
	}
	router.Token = tokens[e.TokenFile]
	return router, err
}

// Select returns the routers whose names match a shell pattern of included, if there is one, and none of
// excluded. A pattern that matches no router is an error, since it is probably a mistake.
func Select(routers []Router, included, excluded []string) ([]Router, error) {
	matches := func(router Router, pattern string) bool {
		isMatch, _ := path.Match(pattern, router.Name) // A malformed pattern matches nothing.
		return isMatch
	}
	for _, pattern := range slices.Concat(included, excluded) {
		if !slices.ContainsFunc(routers, func(router Router) bool { return matches(router, pattern) }) {
			return nil, fmt.Errorf("no router of the inventory matches %q", pattern)
		}
	}
	selected := slices.DeleteFunc(slices.Clone(routers), func(router Router) bool {
		matchesRouter := func(pattern string) bool { return matches(router, pattern) }
		return len(included) > 0 && !slices.ContainsFunc(included, matchesRouter) || slices.ContainsFunc(excluded, matchesRouter)
	})
	if len(selected) == 0 {
		return nil, errors.New("every router of the inventory is excluded")
	}
	return selected, nil
}

// useClient calls use with a client whose connections end when it returns.
func (r *Router) useClient(use func(*api.Client) error) error {
	client, err := api.NewRemoteClient(r.Remote)
	if err != nil {
		return err
	}
	defer client.Close()
	return use(client)
}
