package config

import (
	"fmt"
	"path/filepath"

	"nsfr/internal/platform/atomicfile"
	"nsfr/internal/platform/yamlfile"
)

// Parse decodes, completes and validates a new config. Errors call the file name.
func Parse(name string, text []byte) (*Router, error) {
	if err := yamlfile.CheckEntryCount(name, text); err != nil {
		return nil, err
	}
	router, err := ParseCommitted(name, text)
	if err != nil {
		return nil, err
	}
	if err := router.CheckNew(); err != nil {
		return nil, err
	}
	return router, nil
}

// ParseCommitted is Parse for a config that this or an earlier release has
// accepted. It leaves the errors that only concern a new one to Router.CheckNew.
func ParseCommitted(name string, text []byte) (*Router, error) {
	router, _, err := parseCommitted(name, text)
	return router, err
}

// parseCommitted also returns the size of the text whose syntax tree it has built.
func parseCommitted(name string, text []byte) (router *Router, parsedSize int, err error) {
	if abridged := abridgeText(text); abridged != nil {
		if router, err := abridged.parse(name); err == nil && router.refusals == nil {
			return router, len(abridged.text), nil
		}
	}
	router, err = (&abridgedText{text: text}).parse(name)
	return router, len(text), err
}

func (a *abridgedText) parse(name string) (*Router, error) {
	document, err := yamlfile.Parse(name, a.text)
	if err != nil {
		return nil, err
	}
	return decodeRouter(document, a)
}

// decodeRouter takes a document with the markers of abridged.
func decodeRouter(document *yamlfile.Document, abridged *abridgedText) (*Router, error) {
	router := new(Router)
	if err := document.DecodeNode(document.Root, nil, router); err != nil {
		return nil, err
	}
	if len(abridged.runs) > 0 {
		abridged.expandLists(router.PrefixLists)
	}
	router.written = router.copyWrittenSettings()
	if err := router.complete(document); err != nil {
		return nil, document.Locate(err)
	}
	router.refusals = document.Locate(router.refusals)
	return router, nil
}

// Load parses the file at path. It also returns File.Text.
func Load(path string) (*Router, []byte, error) {
	file, err := ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	router, err := file.Parse()
	return router, file.Text, err
}

// Marshal returns the YAML text of a complete or incomplete config.
func Marshal(router *Router) ([]byte, error) {
	configured := *router
	configured.Ports = router.listConfiguredPorts()
	return yamlfile.Marshal(&configured)
}

// GetStateDirectory resolves StateDirectory for the config file at configPath.
func (c *Chassis) GetStateDirectory(configPath string) string {
	if filepath.IsAbs(c.StateDirectory) {
		return c.StateDirectory
	}
	return filepath.Join(filepath.Dir(configPath), c.StateDirectory)
}

// LoadStateDirectory returns the state directory that the config file at
// configPath names, or else the default. It validates nothing else, so that clients still find the
// router while its file is being edited.
func LoadStateDirectory(configPath string) (directory string, isNamed bool, err error) {
	text, err := yamlfile.ReadFile(configPath)
	if err != nil {
		return "", false, err
	}
	if abridged := abridgeText(text); abridged != nil {
		text = abridged.text
	}
	document, err := yamlfile.Parse(configPath, text)
	if err != nil {
		return "", false, err
	}
	chassis := Chassis{StateDirectory: defaultStateDirectory}
	if node, _ := document.Find(path{"chassis", "state_directory"}); node != nil && node.Value != "" && node.ShortTag() != "!!null" {
		chassis.StateDirectory, isNamed = node.Value, true
	}
	return chassis.GetStateDirectory(configPath), isNamed, nil
}

// ChassisFileName is the file in a state directory from which processes and
// clients learn the router's endpoints.
const ChassisFileName = "chassis.yaml"

const chassisFileVersion = 1

type chassisFile struct {
	Version int     `yaml:"version"`
	Chassis Chassis `yaml:"chassis"`
}

// Save writes the chassis settings to directory.
func (c *Chassis) Save(directory string) error {
	text, err := yamlfile.Marshal(chassisFile{Version: chassisFileVersion, Chassis: *c})
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, ChassisFileName), text)
}

// LoadChassis reads the settings that Chassis.Save wrote to directory.
func LoadChassis(directory string) (Chassis, error) {
	var file chassisFile
	path := filepath.Join(directory, ChassisFileName)
	document, err := yamlfile.Load(path, &file)
	if file.Version != chassisFileVersion && (err == nil || file.Version != 0) {
		return Chassis{}, fmt.Errorf("%s has format version %d, but this binary reads version %d", path, file.Version, chassisFileVersion)
	}
	if err != nil {
		return Chassis{}, err
	}
	var validator validator
	validator.checkChassis(&file.Chassis)
	return file.Chassis, document.Locate(validator.errors.join())
}
